-- The collations that columns use, and whether each orders text as its UTF-8 bytes.
SELECT c.oid, c.collname, c.collisdeterministic,
       pg_encoding_to_char(d.encoding) IN ('UTF8', 'LATIN1', 'SQL_ASCII') AND coalesce(
           CASE c.collprovider
               WHEN 'd' THEN d.datlocprovider = 'b' OR d.datlocprovider = 'c' AND d.datcollate IN ('C', 'POSIX')
               ELSE c.collprovider = 'b' OR c.collprovider = 'c' AND c.collcollate IN ('C', 'POSIX')
           END, false) AS byte_ordered
FROM pg_collation c, pg_database d
WHERE d.datname = current_database() AND c.oid IN (SELECT attcollation FROM pg_attribute)

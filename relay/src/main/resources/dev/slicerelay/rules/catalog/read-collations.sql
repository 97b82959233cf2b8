-- The collations that the columns of the given relations use, and whether each compares bytes. Provider 'b' is the builtin one of PostgreSQL 17.
SELECT c.oid, c.collname, c.collisdeterministic,
       CASE c.collprovider
           WHEN 'd' THEN d.datlocprovider = 'b' OR d.datlocprovider = 'c' AND d.datcollate IN ('C', 'POSIX')
           ELSE c.collprovider = 'b' OR c.collprovider = 'c' AND c.collcollate IN ('C', 'POSIX')
       END AS byte_ordered
FROM pg_collation c, pg_database d
WHERE d.datname = current_database() AND c.oid IN (SELECT attcollation FROM pg_attribute WHERE attrelid = ANY (?::bigint[]::oid[]))

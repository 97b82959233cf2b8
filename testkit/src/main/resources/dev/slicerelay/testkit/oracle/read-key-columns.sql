-- The columns in each table's key or at either end of a foreign key. A table without a primary key uses a unique one.
SELECT CASE n.nspname WHEN 'public' THEN '' ELSE n.nspname || '.' END || t.relname || '.' || a.attname
FROM pg_class t
JOIN pg_namespace n ON n.oid = t.relnamespace
JOIN pg_attribute a ON a.attrelid = t.oid AND a.attnum > 0
WHERE t.relkind IN ('r', 'p') AND n.nspname NOT IN ('pg_catalog', 'information_schema', 'slicerelay')
  AND ((t.oid, a.attnum) IN (
           SELECT conrelid, unnest(conkey) FROM pg_constraint WHERE contype IN ('p', 'f')
           UNION SELECT confrelid, unnest(confkey) FROM pg_constraint)
       OR a.attnotnull AND t.oid NOT IN (SELECT indrelid FROM pg_index WHERE indisprimary)
           AND (t.oid, a.attnum) IN (SELECT indrelid, unnest(indkey) FROM pg_index WHERE indisunique))

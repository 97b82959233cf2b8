-- A partitioned table counts as one table. An inheritance parent does not include its children.
SELECT t.oid,
       CASE n.nspname WHEN 'public' THEN '' ELSE n.nspname || '.' END || t.relname AS name,
       format('%s%I.%I', CASE t.relkind WHEN 'r' THEN 'ONLY ' END, n.nspname, t.relname) AS sql_name,
       ARRAY(SELECT attname::text FROM pg_attribute
             WHERE attrelid = t.oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum) AS column_names,
       ARRAY(SELECT attname::text FROM pg_attribute
             WHERE attrelid = t.oid AND attnum = ANY (k.conkey)) AS key_column_names
FROM pg_class t
JOIN pg_namespace n ON n.oid = t.relnamespace
LEFT JOIN pg_constraint k ON k.conrelid = t.oid AND k.contype = 'p'
WHERE t.relkind IN ('r', 'p') AND NOT t.relispartition
  AND n.nspname !~ '^pg_' AND n.nspname NOT IN ('information_schema', 'slicerelay')
ORDER BY name

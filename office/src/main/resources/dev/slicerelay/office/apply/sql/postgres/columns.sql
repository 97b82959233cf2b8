SELECT n.nspname, t.relname, a.attname, format_type(a.atttypid, a.atttypmod), format_type(a.atttypid, -1),
       a.attnotnull, a.attgenerated <> ''
FROM pg_class t
JOIN pg_namespace n ON n.oid = t.relnamespace
JOIN pg_attribute a ON a.attrelid = t.oid AND a.attnum > 0 AND NOT a.attisdropped
WHERE t.relkind IN ('r', 'p') AND n.nspname NOT IN ('pg_catalog', 'information_schema')
ORDER BY a.attnum

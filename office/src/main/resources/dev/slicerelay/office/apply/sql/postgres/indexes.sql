-- One row per index column.
SELECT n.nspname, t.relname, c.relname, coalesce(a.attname, ''), i.indisunique, i.indisprimary, i.indpred IS NOT NULL
FROM pg_index i
JOIN pg_class c ON c.oid = i.indexrelid
JOIN pg_class t ON t.oid = i.indrelid
JOIN pg_namespace n ON n.oid = t.relnamespace
CROSS JOIN unnest(i.indkey) WITH ORDINALITY k (attnum, position)
LEFT JOIN pg_attribute a ON a.attrelid = t.oid AND a.attnum = k.attnum
WHERE k.position <= i.indnkeyatts AND i.indisvalid AND n.nspname NOT IN ('pg_catalog', 'pg_toast')
ORDER BY k.position

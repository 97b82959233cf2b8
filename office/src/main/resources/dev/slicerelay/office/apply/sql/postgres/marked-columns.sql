-- The schema, table, name and type of each column that has a provisional type. Parameter: the prefix of the marks' names.
SELECT nspname, relname, attname, format_type(atttypid, atttypmod)
FROM pg_constraint
JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
JOIN pg_class t ON t.oid = conrelid
JOIN pg_namespace n ON n.oid = relnamespace
WHERE starts_with(conname, ?)
ORDER BY conrelid, attnum

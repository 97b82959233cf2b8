-- The table columns, local ones included, that have a type or its array type. Parameter: the type's name.
SELECT nspname, relname, attname, format_type(atttypid, -1)
FROM pg_type t
JOIN pg_attribute ON atttypid IN (t.oid, typarray) AND attinhcount = 0
JOIN pg_class c ON c.oid = attrelid AND relkind IN ('r', 'p')
JOIN pg_namespace n ON n.oid = relnamespace
WHERE t.oid = ?::regtype

-- Parameters: the names of a schema and of a table in it.
SELECT attname
FROM pg_namespace n JOIN pg_class c ON relnamespace = n.oid JOIN pg_attribute ON attrelid = c.oid
WHERE nspname = ?::name AND relname = ?::name AND attgenerated = 'v'

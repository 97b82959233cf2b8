-- Each table that inherits from one of some tables and is no partition, with the numbers and names of its parent's columns.
-- Parameters: the namespaces and names of the tables.
SELECT t.oid, n.nspname, t.relname, inhrelid,
    (SELECT jsonb_object_agg(attnum, attname)::text FROM pg_attribute WHERE attrelid = t.oid AND attnum > 0 AND NOT attisdropped)
FROM unnest(?::text[], ?::text[]) input (namespace, name)
JOIN pg_namespace n ON n.nspname = input.namespace::name
JOIN pg_class t ON t.relnamespace = n.oid AND t.relname = input.name::name AND t.relkind = 'r'
JOIN pg_inherits ON inhparent = t.oid
-- No session can alter the temporary tables of another.
JOIN pg_class child ON child.oid = inhrelid AND child.relpersistence <> 't'

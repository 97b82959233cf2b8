-- Needs no privilege on the schema, unlike to_regclass.
SELECT EXISTS (
    SELECT FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
    WHERE n.nspname = 'slicerelay' AND c.relname = 'installation' AND has_schema_privilege(n.oid, 'USAGE'))

-- Registers the local enum with the given namespace, name and labels, if the office may alter it.
INSERT INTO _slicerelay_enum
SELECT nspname, typname, t.oid, true
FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace
WHERE nspname = ? AND typname = ? AND typtype = 'e'
    AND ARRAY(SELECT enumlabel::text FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder) = ?::text[]
    AND pg_has_role(typowner, 'USAGE') AND has_schema_privilege(n.oid, 'USAGE')
    AND t.oid NOT IN (SELECT local_type FROM _slicerelay_enum)

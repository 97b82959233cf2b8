-- The extension, name and SQL name of each extension type that the office may use.
SELECT extname, typname, format_type(t.oid, -1)
FROM pg_extension e
JOIN pg_depend ON (refclassid, refobjid, classid, deptype) = (e.tableoid, e.oid, 'pg_type'::regclass, 'e')
JOIN pg_type t ON t.oid = objid
WHERE has_schema_privilege(typnamespace, 'USAGE') AND has_type_privilege(t.oid, 'USAGE')

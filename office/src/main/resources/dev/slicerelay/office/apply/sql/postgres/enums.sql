SELECT source_namespace, source_name, format_type(t.oid, -1), nspname, typname, adopted,
    ARRAY(SELECT enumlabel::text FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder)
FROM _slicerelay_enum
JOIN pg_type t ON t.oid = local_type AND typtype = 'e'
JOIN pg_namespace n ON n.oid = typnamespace

-- The columns of a table that have a user-defined type, and each label of an enum with its version.
SELECT attnum, enumlabel, e.oid || '/' || e.xmin AS version
FROM pg_attribute
JOIN pg_type t ON t.oid = atttypid AND typnamespace <> 'pg_catalog'::regnamespace
LEFT JOIN pg_enum e ON enumtypid = atttypid
WHERE attrelid = ?::oid AND attnum > 0

-- The COLLATE clause of a column whose collation is not its type's. Parameters: the table, the column and its new type.
SELECT ' COLLATE ' || attcollation::regcollation::text
FROM pg_attribute
JOIN pg_type t ON t.oid = atttypid
WHERE attrelid = ?::regclass AND attname = ? AND attcollation <> t.typcollation
    AND EXISTS (SELECT FROM pg_type n WHERE n.oid = to_regtype(?) AND n.typcollation <> 0)

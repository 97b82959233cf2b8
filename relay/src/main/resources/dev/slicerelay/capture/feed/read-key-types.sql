-- For each named column of a relation: the type of the values to look up, and the schema of its equality operator.
-- The type is no domain and no narrow integer, so that a value which the column cannot hold merely matches no row.
WITH RECURSIVE domain_base(index, type_id) AS (
    SELECT index, atttypid FROM unnest(?::text[]) WITH ORDINALITY key(name, index)
    JOIN pg_attribute ON attrelid = ?::oid AND attname = name::name
    UNION ALL SELECT index, typbasetype FROM domain_base JOIN pg_type t ON t.oid = type_id AND typtype = 'd'
)
SELECT CASE WHEN type_id IN ('int2'::regtype, 'int4'::regtype) THEN 'bigint' ELSE format_type(type_id, -1) END,
    CASE WHEN typtype = 'b' AND typcategory <> 'A' THEN typnamespace::regnamespace::text ELSE 'pg_catalog' END
FROM domain_base JOIN pg_type t ON t.oid = type_id AND typtype <> 'd' ORDER BY index

-- Whether a column is stored, and its type, below any domains, has one text for each value in every session.
WITH RECURSIVE base AS (
    SELECT t.oid, typtype, typcategory, typbasetype FROM pg_attribute JOIN pg_type t ON t.oid = atttypid WHERE attrelid = ?::oid AND attnum = ? AND attgenerated <> 'v'
    UNION ALL SELECT t.oid, t.typtype, t.typcategory, t.typbasetype FROM base JOIN pg_type t ON t.oid = base.typbasetype
)
SELECT EXISTS (SELECT FROM base WHERE typtype <> 'd' AND (typcategory IN ('S', 'E') OR oid = ANY ('{int2, int4, int8, uuid}'::regtype[])))

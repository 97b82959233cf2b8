-- Changes when a foreign key or primary key is added, altered or dropped.
SELECT coalesce(sum(hashoidextended(oid, xmin::text::bigint) >> 16), 0)
FROM pg_constraint
WHERE oid >= 16384 AND contype IN ('f', 'p')
    AND connamespace <> ALL (ARRAY(SELECT oid FROM pg_namespace WHERE oid >= 16384 AND pg_is_other_temp_schema(oid)))

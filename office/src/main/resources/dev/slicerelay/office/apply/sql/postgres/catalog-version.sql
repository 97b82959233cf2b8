-- Changes when a foreign key or primary key is added, altered or dropped.
SELECT coalesce(sum(hashtext(oid::text || ':' || xmin::text)), 0)
FROM pg_constraint
WHERE oid >= 16384 AND contype IN ('f', 'p') AND NOT pg_is_other_temp_schema(connamespace)

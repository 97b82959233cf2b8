SELECT 1
FROM CAST(? AS regclass) relation, LATERAL (
    SELECT relname FROM pg_index JOIN pg_class ON oid = indexrelid WHERE indrelid = relation
    UNION ALL SELECT conname FROM pg_constraint WHERE conrelid = relation AND contype <> 'n'
    UNION ALL SELECT tgname FROM pg_trigger WHERE tgrelid = relation AND NOT tgisinternal
    UNION ALL SELECT polname FROM pg_policy WHERE polrelid = relation
) object(name)
WHERE NOT starts_with(name, '_slicerelay')

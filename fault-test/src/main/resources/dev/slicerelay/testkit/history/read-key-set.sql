-- The foreign keys of one version. A dropped one is followed while its columns exist with their types.
SELECT (coalesce(present.key, k)).*
FROM fault_test.key_set, unnest(keys) k
LEFT JOIN LATERAL (
    SELECT c AS key FROM fault_test.current_key c
    WHERE (c.conrelid, c.conkey, c.confrelid, c.confkey) = (k.conrelid, k.conkey, k.confrelid, k.confkey) LIMIT 1
) present ON true
WHERE version = :version AND ((present.key).oid IS NOT NULL
    OR k.types = fault_test.list_types(k.conrelid, k.conkey) || fault_test.list_types(k.confrelid, k.confkey))

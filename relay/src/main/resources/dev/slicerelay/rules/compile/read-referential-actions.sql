-- The foreign keys to the given tables or their partitions that have an action, as keys between partition roots.
SELECT k.conname, root.parent_id, root.child_id, root.child_id::regclass::text AS child_name,
       ARRAY(SELECT attname::text FROM unnest(k.confkey) WITH ORDINALITY pair(number, position)
           JOIN pg_attribute ON attrelid = k.confrelid AND attnum = number ORDER BY position) AS parent_columns,
       ARRAY(SELECT attname::text FROM unnest(k.conkey) WITH ORDINALITY pair(number, position)
           JOIN pg_attribute ON attrelid = k.conrelid AND attnum = number ORDER BY position) AS child_columns,
       k.confupdtype IN ('c', 'n', 'd') AS acts_on_update,
       k.confdeltype IN ('c', 'n', 'd') AS acts_on_delete,
       k.confdeltype = 'c' AS deletes_children
FROM pg_constraint k, LATERAL (
    SELECT coalesce(pg_partition_root(k.confrelid), k.confrelid)::oid AS parent_id,
           coalesce(pg_partition_root(k.conrelid), k.conrelid)::oid AS child_id
) root
WHERE k.contype = 'f' AND k.conparentid = 0 AND (k.confupdtype IN ('c', 'n', 'd') OR k.confdeltype IN ('c', 'n', 'd'))
    AND root.parent_id = ANY (?::bigint[]::oid[])
ORDER BY k.oid

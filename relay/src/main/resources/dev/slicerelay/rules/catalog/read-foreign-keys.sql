-- The given tables' foreign keys, without the copies that PostgreSQL derives for partitions. Columns are listed by name,
-- because a partition's attribute numbers can differ from those of its root.
SELECT k.conname, k.conrelid, k.confrelid,
       array_agg(child.attname::text ORDER BY pair.position) AS child_columns,
       array_agg(parent.attname::text ORDER BY pair.position) AS parent_columns
FROM pg_constraint k
CROSS JOIN unnest(k.conkey, k.confkey) WITH ORDINALITY AS pair(child_number, parent_number, position)
JOIN pg_attribute child ON child.attrelid = k.conrelid AND child.attnum = pair.child_number
JOIN pg_attribute parent ON parent.attrelid = k.confrelid AND parent.attnum = pair.parent_number
WHERE k.conrelid = ANY (?::bigint[]::oid[]) AND k.contype = 'f' AND k.conparentid = 0
GROUP BY k.oid, k.conname, k.conrelid, k.confrelid
ORDER BY k.oid

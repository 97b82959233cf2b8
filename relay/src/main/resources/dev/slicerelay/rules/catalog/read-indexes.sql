-- The given tables' valid B-tree indexes on plain columns and over all rows, without their INCLUDE columns. An office creates B-trees,
-- which would refuse the long values that a hash index accepts, and it lacks the source's custom operator classes.
-- The primary key is first and the rest are oldest first, so a new index never changes the choice of a key.
SELECT i.indrelid, i.indisprimary, i.indisunique,
       (i.indkey::int2[])[0:i.indnkeyatts - 1]::int4[] AS column_ids
FROM pg_index i
JOIN pg_class c ON c.oid = i.indexrelid
JOIN pg_class t ON t.oid = i.indrelid AND t.relkind IN ('r', 'p') AND NOT t.relispartition
JOIN pg_am m ON m.oid = c.relam
WHERE i.indrelid = ANY (?::bigint[]::oid[]) AND i.indisvalid AND i.indexprs IS NULL AND i.indpred IS NULL
  AND (i.indisprimary OR m.amname = 'btree' AND NOT EXISTS (
      SELECT FROM pg_opclass o WHERE o.oid = ANY (i.indclass) AND o.oid >= 16384 AND o.opcintype < 16384))
ORDER BY i.indisprimary DESC, i.indexrelid

-- Parameters: the ids of leaf relations, and those of their tables. A table's checksum covers all its partitions, so it is computed once.
WITH leaf AS MATERIALIZED (
    SELECT * FROM unnest(?::oid[], ?::oid[]) WITH ORDINALITY leaf(leaf_id, table_id, index)
), root AS MATERIALIZED (
    SELECT table_id, slicerelay.compute_checksum(ARRAY[table_id], '{}', '{}') AS checksum FROM leaf GROUP BY table_id
)
SELECT CASE leaf_id WHEN table_id THEN checksum ELSE hashint8extended(checksum, slicerelay.compute_checksum(ARRAY[leaf_id], '{}', '{}')) END
FROM leaf JOIN root USING (table_id) ORDER BY index

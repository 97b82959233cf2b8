-- Parameters: the ids of leaf relations, and those of their tables.
SELECT slicerelay.compute_checksum(ARRAY[leaf_id, table_id], '{}', '{}')
FROM unnest(?::oid[], ?::oid[]) WITH ORDINALITY leaf(leaf_id, table_id, index) ORDER BY index

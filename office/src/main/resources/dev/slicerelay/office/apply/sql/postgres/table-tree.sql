-- A prefix for other queries: a table and its partitions. Parameter: the table's name.
WITH tree (id) AS (
    SELECT coalesce(relid, root) FROM CAST(? AS regclass) root LEFT JOIN pg_partition_tree(root) ON true
)

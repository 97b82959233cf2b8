-- Distinct values of a column, from about 10,000 pages. Format arguments: the column and the table. Parameter: the table.
SELECT DISTINCT %1$s::text COLLATE "C"
FROM %2$s TABLESAMPLE SYSTEM ((
    SELECT least(100, 100 * 10000 * 8192.0 / (1 + sum(pg_relation_size(coalesce(relid, root)))))
    FROM CAST(? AS regclass) root LEFT JOIN pg_partition_tree(root) ON true))
WHERE length(%1$s::text) <= 200
ORDER BY 1
LIMIT 1000

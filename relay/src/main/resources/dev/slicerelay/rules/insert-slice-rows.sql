-- Format arguments: the row id table, its row count, the source table, a filter and a correlated subquery.
INSERT INTO %1$s
SELECT %2$d, target.tableoid, target.ctid
FROM %3$s target
WHERE (%4$s)
  AND EXISTS (%5$s)
  AND NOT EXISTS (SELECT FROM %1$s known WHERE known.row_id = target.ctid AND known.relation = target.tableoid)

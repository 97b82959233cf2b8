-- Format arguments: the row id table, its row count, the candidate rows and a correlated subquery.
-- The sort finds all rows before the first is inserted. Otherwise a nested loop would rescan the growing table for each.
WITH added AS MATERIALIZED (
    SELECT target.tableoid AS relation, target.ctid AS row_id
    FROM %3$s target
    WHERE EXISTS (%4$s)
      AND NOT EXISTS (SELECT FROM %1$s known WHERE known.row_id = target.ctid AND known.relation = target.tableoid))
INSERT INTO %1$s
SELECT %2$d, relation, row_id FROM added ORDER BY row_id

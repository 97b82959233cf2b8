-- Format arguments: the first rows, the steps, the insert into each table, and the row count of each insert.
WITH RECURSIVE found(table_index, relation, row_id) AS (
    (%1$s)
    UNION
    SELECT successor.* FROM found, LATERAL (%2$s) successor
),
%3$s
SELECT ARRAY[%4$s]

-- The distinct key_columns of one table's saved values. Both parameters are the table's name.
WITH RECURSIVE found (key_columns) AS (
    SELECT min(key_columns) FROM _slicerelay_local_value WHERE table_name = ?
    UNION ALL
    SELECT (SELECT min(v.key_columns) FROM _slicerelay_local_value v WHERE v.table_name = ? AND v.key_columns > found.key_columns)
    FROM found WHERE key_columns IS NOT NULL
)
SELECT key_columns FROM found WHERE key_columns IS NOT NULL

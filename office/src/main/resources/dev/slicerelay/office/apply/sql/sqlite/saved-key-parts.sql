-- Each value in the keys of one table's saved local values.
SELECT part.value
FROM _slicerelay_local_value v, json_each(iif(json_valid(v.row_key), v.row_key, '[]')) part
WHERE v.table_name = ? AND part.value NOTNULL

INSERT INTO slicerelay_change (change_id, table_name, row_key, operation)
SELECT ? + key, value ->> 0, value ->> 1, value ->> 2 FROM json_each(?)

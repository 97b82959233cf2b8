WITH inserted AS (
    INSERT INTO slicerelay_change (change_id, table_name, row_key, operation)
    SELECT ? + ordinality - 1, value ->> 0, value ->> 1, value ->> 2 FROM json_array_elements(?::text::json) WITH ORDINALITY
)
SELECT pg_notify('slicerelay', '')

-- Replaces one element of the keys of saved values. Parameters: the old texts, the new ones, table_name and key_columns.
WITH removed AS (
    DELETE FROM _slicerelay_local_value USING unnest(?::text[], ?::text[]) r(old_text, new_text)
    WHERE table_name = ? AND key_columns = ? AND row_key::json ->> {index} = old_text AND old_text <> new_text
    RETURNING *
)
INSERT INTO _slicerelay_local_value
SELECT table_name, key_columns,
    to_json(ARRAY(SELECT json_array_elements_text(jsonb_set(row_key::jsonb, '{{index}}', to_jsonb(new_text))::json)))::text,
    column_name, value
FROM removed
-- Keys may be swapped, and the sort completes the delete before the first insert.
ORDER BY row_key
ON CONFLICT (table_name, key_columns, row_key, column_name) DO UPDATE SET value = excluded.value

-- Parameters: a template, and the key column, schema and name of the offices table.
SELECT format(?, ?::text, ?::text, ?::text)

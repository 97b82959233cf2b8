CREATE TABLE _slicerelay_local_value (
    table_name TEXT NOT NULL,
    key_columns TEXT NOT NULL,
    row_key TEXT NOT NULL,
    column_name TEXT NOT NULL,
    value %s,
    PRIMARY KEY (table_name, key_columns, row_key, column_name)
)

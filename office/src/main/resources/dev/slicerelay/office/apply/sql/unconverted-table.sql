-- The values that a change of type has replaced by NULL, in rows that the office can neither update nor delete.
CREATE TABLE IF NOT EXISTS _slicerelay_unconverted (
    table_id BIGINT NOT NULL,
    column_id INTEGER NOT NULL,
    row_key BYTEA NOT NULL,
    PRIMARY KEY (table_id, column_id, row_key)
)

CREATE TABLE IF NOT EXISTS _slicerelay_overwritten_value (
    table_name TEXT NOT NULL,
    row_key TEXT NOT NULL,
    overwritten_at TEXT NOT NULL,
    column_name TEXT NOT NULL,
    value %s,
    -- 'inserted' for a row that is not in the slice, and 'edited' for one that differs from the source's.
    local_change TEXT NOT NULL,
    PRIMARY KEY (table_name, row_key, overwritten_at, column_name)
)

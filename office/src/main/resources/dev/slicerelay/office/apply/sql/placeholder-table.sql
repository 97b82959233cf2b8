-- The rows that stay under a key which the source has not delivered. column_ids are the columns that identify each, separated by commas.
-- If the office has generated a value of the key, a colon and the index of that value follow.
CREATE TABLE IF NOT EXISTS _slicerelay_placeholder (
    table_id BIGINT NOT NULL,
    row_key BYTEA NOT NULL,
    column_ids TEXT NOT NULL,
    PRIMARY KEY (table_id, row_key)
)

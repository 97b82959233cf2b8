-- The schema with the retired tables appended, or NULL if there are none.
ALTER TABLE _slicerelay_schema ADD COLUMN local_definition BYTEA;

-- The rows that predate a foreign key which they violate.
CREATE TABLE _slicerelay_orphan (
    table_index INTEGER NOT NULL,
    row_key BYTEA NOT NULL,
    PRIMARY KEY (table_index, row_key)
);

-- The schema with the retired tables appended, or NULL if there are none.
ALTER TABLE _slicerelay_schema ADD COLUMN local_definition BYTEA;

-- The rows that predate a foreign key which they violate.
CREATE TABLE _slicerelay_orphan (
    table_index INTEGER NOT NULL,
    row_key BYTEA NOT NULL,
    PRIMARY KEY (table_index, row_key)
);

-- The local views that have followed the rename of a column.
CREATE TABLE _slicerelay_renamed_column (
    table_id BIGINT NOT NULL,
    column_id INTEGER NOT NULL,
    former_name TEXT NOT NULL,
    view_name TEXT NOT NULL,
    PRIMARY KEY (table_id, column_id, former_name, view_name)
);

-- The local tables with rows whose parents did not return after a change of key.
CREATE TABLE _slicerelay_orphaned_table (
    table_namespace TEXT NOT NULL,
    table_name TEXT NOT NULL,
    PRIMARY KEY (table_namespace, table_name)
);

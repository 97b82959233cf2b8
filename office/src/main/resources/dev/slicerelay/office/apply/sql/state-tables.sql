CREATE TABLE _slicerelay_state (
    id INTEGER PRIMARY KEY CHECK (id = 1),
    format_version INTEGER NOT NULL,
    office_id TEXT NOT NULL,
    source_id TEXT NOT NULL,
    epoch BIGINT NOT NULL DEFAULT 0,
    horizon BIGINT NOT NULL DEFAULT 0,
    created_micros BIGINT NOT NULL DEFAULT 0,
    row_count BIGINT NOT NULL DEFAULT 0,
    commit_count BIGINT NOT NULL DEFAULT 0
);

CREATE TABLE _slicerelay_schema (
    id INTEGER PRIMARY KEY CHECK (id = 1),
    definition BYTEA NOT NULL
);

CREATE TABLE _slicerelay_exception (
    id INTEGER PRIMARY KEY,
    table_index INTEGER NOT NULL,
    row_key BYTEA NOT NULL,
    state TEXT NOT NULL,
    reason TEXT NOT NULL,
    blocker TEXT NOT NULL,
    definite BOOLEAN NOT NULL,
    label TEXT NOT NULL,
    present BOOLEAN NOT NULL,
    -- Last, because SQLite reads all of a large value to reach a later column.
    image BYTEA
);

CREATE INDEX _slicerelay_exception_table ON _slicerelay_exception (table_index);

-- Applications write this table, so its name lacks the prefix of the tables in which a foreign write requests an audit.
CREATE TABLE IF NOT EXISTS slicerelay_outbox_entry (
    sequence {sequence},
    write_id TEXT NOT NULL UNIQUE DEFAULT ({random_id}),
    nonce BIGINT NOT NULL UNIQUE,
    created_at TIMESTAMPTZ NOT NULL DEFAULT ({now}),
    -- The office's position and names at the insert.
    epoch BIGINT NOT NULL,
    horizon BIGINT NOT NULL,
    created_micros BIGINT NOT NULL,
    names_id BIGINT NOT NULL,
    -- The copy of the receipt, and the installation and position at which it was made.
    receipt_number BIGINT,
    state TEXT,
    reason TEXT,
    result TEXT,
    settled_source_id TEXT,
    settled_epoch BIGINT,
    settled_horizon BIGINT,
    settled_micros BIGINT,
    -- The time of the office's position when it learned that the source may have lost the write.
    lost_micros BIGINT,
    operations TEXT NOT NULL
);

CREATE INDEX IF NOT EXISTS _slicerelay_outbox_unsettled ON slicerelay_outbox_entry (sequence) WHERE receipt_number IS NULL;

CREATE INDEX IF NOT EXISTS _slicerelay_outbox_lost ON slicerelay_outbox_entry (lost_micros) WHERE lost_micros IS NOT NULL;

-- The inserts, updates and deletes of the unsettled writes, so that a merged view need not parse whole writes.
CREATE TABLE IF NOT EXISTS slicerelay_outbox_operation (
    sequence BIGINT NOT NULL,
    operation_index INTEGER NOT NULL,
    table_name TEXT NOT NULL,
    kind TEXT NOT NULL,
    write_id TEXT NOT NULL,
    nonce BIGINT NOT NULL,
    names_id BIGINT NOT NULL,
    lost_micros BIGINT,
    operation {json} NOT NULL,
    PRIMARY KEY (sequence, operation_index)
){key_order};

-- The present schema, and the earlier ones whose names an unsettled write may use.
CREATE TABLE IF NOT EXISTS slicerelay_outbox_schema (
    names_id BIGINT PRIMARY KEY,
    is_current BOOLEAN NOT NULL,
    definition BYTEA NOT NULL
)

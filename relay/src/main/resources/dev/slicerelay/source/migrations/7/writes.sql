-- The decision on each office write. See WriteLog.
CREATE TABLE IF NOT EXISTS slicerelay.write_log (
    write_key uuid PRIMARY KEY,
    digest bigint NOT NULL,
    names_id bigint NOT NULL,
    decided_at timestamptz NOT NULL DEFAULT pg_catalog.now(),
    is_reused boolean NOT NULL DEFAULT false,
    device text NOT NULL,
    state text NOT NULL,
    reason text,
    result text,
    table_ids bigint[]
);
CREATE INDEX IF NOT EXISTS write_log_decided_at ON slicerelay.write_log (decided_at);

-- The decisions that a device may not have stored yet. Relays capture this table, and select its rows by office_id.
-- A number is the time of issue in microseconds, but always above the last one of its device.
CREATE TABLE IF NOT EXISTS slicerelay.receipt (
    nonce bigint NOT NULL,
    office_id text NOT NULL,
    device text NOT NULL,
    number bigint NOT NULL,
    state text NOT NULL,
    reason text,
    result text,
    PRIMARY KEY (nonce, office_id)
) WITH (autovacuum_vacuum_scale_factor = 0.1);
CREATE INDEX IF NOT EXISTS receipt_device ON slicerelay.receipt (office_id, device, number);

-- The writes that await an operator. Text from an office is stored in UTF-8, whatever the database's encoding is.
CREATE TABLE IF NOT EXISTS slicerelay.rejected_write (
    write_key uuid PRIMARY KEY,
    number bigint NOT NULL,
    rejected_at timestamptz NOT NULL DEFAULT pg_catalog.now(),
    office_id text NOT NULL,
    device text NOT NULL,
    write_id bytea NOT NULL,
    nonces bigint[] NOT NULL,
    operations bytea NOT NULL,
    byte_count bigint NOT NULL,
    position bigint[] NOT NULL,
    names_id bigint NOT NULL,
    lost_result bytea,
    cause text NOT NULL,
    reason text NOT NULL,
    server_message text,
    waived_causes text[] NOT NULL,
    disproven_operations integer[] NOT NULL
);
CREATE INDEX IF NOT EXISTS rejected_write_number ON slicerelay.rejected_write (number, write_key);

-- The rows that offices have inserted into tables that their other writes can reference.
CREATE TABLE IF NOT EXISTS slicerelay.inserted_row (
    table_id bigint,
    row_key text COLLATE "C",
    office_id text NOT NULL,
    office_identity text,
    inserted_at timestamptz NOT NULL DEFAULT pg_catalog.now(),
    PRIMARY KEY (table_id, row_key)
);
CREATE INDEX IF NOT EXISTS inserted_row_inserted_at ON slicerelay.inserted_row (inserted_at);

-- The names that the writable tables and their columns had in each schema that offices received.
CREATE TABLE IF NOT EXISTS slicerelay.write_names (
    names_id bigint,
    digest bigint,
    recorded_at timestamptz NOT NULL DEFAULT pg_catalog.now(),
    names text NOT NULL,
    PRIMARY KEY (names_id, digest)
);

-- The last value of each sequence that generates a key, as last seen in each epoch. See LostKeys.
CREATE TABLE IF NOT EXISTS slicerelay.key_watermark (
    epoch bigint,
    table_id bigint,
    column_id integer,
    last_value bigint NOT NULL,
    recorded_at timestamptz NOT NULL DEFAULT pg_catalog.now(),
    PRIMARY KEY (epoch, table_id, column_id)
);

-- The values that a write generated in a lost history, with those that it generated when it was applied again.
CREATE TABLE IF NOT EXISTS slicerelay.remapped_key (
    office_id text,
    table_id bigint,
    column_id integer,
    lost_value text,
    value text NOT NULL,
    remapped_at timestamptz NOT NULL DEFAULT pg_catalog.now(),
    PRIMARY KEY (office_id, lost_value, table_id, column_id)
);

-- Row-level security hides copies of the source's values from pg_read_all_data, and ANALYZE must keep no sample of them.
DO $$
DECLARE
    name text;
    statistics text;
BEGIN
    FOREACH name IN ARRAY '{write_log, receipt, rejected_write, inserted_row, remapped_key}'::text[] LOOP
        SELECT pg_catalog.string_agg(pg_catalog.format(', ALTER %I SET STATISTICS 0', attname), '') INTO statistics
        FROM pg_catalog.pg_attribute
        WHERE attrelid = ('slicerelay.' || name)::regclass
            AND attname = ANY ('{result, reason, operations, lost_result, server_message, row_key, lost_value, value}');
        EXECUTE 'ALTER TABLE slicerelay.' || name || ' ENABLE ROW LEVEL SECURITY' || statistics;
    END LOOP;
END $$;

-- A relay writes only the rows with its own address, so a stale relay cannot overwrite what another has published.
-- Reports are ASCII JSON, so that no text from an office can be invalid in the database's encoding.
CREATE TABLE IF NOT EXISTS slicerelay.relay_state (
    relay text PRIMARY KEY,
    report text NOT NULL,
    -- The publisher's connection; NULL after a graceful shutdown.
    backend_pid integer,
    updated_at timestamptz NOT NULL
);
-- Distinguishes the publisher's connection from a later one with the same process id.
ALTER TABLE slicerelay.relay_state ADD COLUMN IF NOT EXISTS backend_start timestamptz;
-- See SavedPauses.
ALTER TABLE slicerelay.relay_state ADD COLUMN IF NOT EXISTS saved_pause_revision bigint NOT NULL DEFAULT 0;

CREATE TABLE IF NOT EXISTS slicerelay.office_state (
    office_id text,
    relay text,
    report text NOT NULL,
    connected boolean NOT NULL,
    -- The relay ended the session to stop or to rebuild, so the office is expected to reconnect.
    interrupted boolean NOT NULL,
    connected_at timestamptz NOT NULL,
    updated_at timestamptz NOT NULL,
    PRIMARY KEY (office_id, relay)
) WITH (fillfactor = 40);
ALTER TABLE slicerelay.office_state ADD COLUMN IF NOT EXISTS silent boolean NOT NULL DEFAULT false;

-- A list is complete once it has a last page. Each (office_id, relay) has at most one complete and one partial list.
CREATE TABLE IF NOT EXISTS slicerelay.exception_page (
    office_id text,
    relay text,
    list_id uuid,
    page_index integer,
    is_last boolean NOT NULL,
    entries text NOT NULL,
    PRIMARY KEY (office_id, relay, list_id, page_index)
);

-- The office's schema, whose table names the entries have. It is NULL for an empty page, and for one of format version 5 or earlier.
ALTER TABLE slicerelay.exception_page ADD COLUMN IF NOT EXISTS schema_hash bigint;
CREATE TABLE IF NOT EXISTS slicerelay.exception_schema (
    schema_hash bigint PRIMARY KEY,
    table_ids text NOT NULL
);

-- Entries quote source rows, so they are hidden from pg_read_all_data as the journal is.
DO $$
BEGIN
    IF NOT (SELECT relrowsecurity FROM pg_class WHERE oid = 'slicerelay.exception_page'::regclass) THEN
        ALTER TABLE slicerelay.exception_page ENABLE ROW LEVEL SECURITY, ALTER entries SET STATISTICS 0,
            ALTER entries SET STORAGE MAIN;
    END IF;
END $$;

-- Relays publish an office's state without delay when it reaches this horizon.
CREATE TABLE IF NOT EXISTS slicerelay.awaited_horizon (
    singleton boolean PRIMARY KEY DEFAULT true CHECK (singleton),
    number bigint NOT NULL
);

CREATE SCHEMA slicerelay;

CREATE TABLE slicerelay.installation (
    singleton boolean PRIMARY KEY DEFAULT true CHECK (singleton),
    format_version integer NOT NULL,
    -- NULL until the first init has created all triggers.
    rules text,
    bindings text,
    rules_revision bigint NOT NULL DEFAULT 0,
    history_accepted_at timestamptz,
    -- Until then, polling relays leave the next horizon number to a caller that needs it for a pinned snapshot.
    reserved_until timestamptz,
    active_segment integer NOT NULL DEFAULT 0,
    rotated_at timestamptz NOT NULL DEFAULT now()
);
INSERT INTO slicerelay.installation (format_version) VALUES (1);

-- One run of the source server. origin identifies the cluster and this schema, and a dump does not preserve it.
CREATE TABLE slicerelay.epoch (
    id bigint PRIMARY KEY DEFAULT uuid_hash_extended(gen_random_uuid(), 0),
    first_horizon bigint NOT NULL UNIQUE,
    origin text NOT NULL,
    server_started_at timestamptz NOT NULL DEFAULT pg_postmaster_start_time()
);

-- A state of the catalog in which the rules compile and every captured table has its trigger.
CREATE TABLE slicerelay.catalog_state (
    first_horizon bigint PRIMARY KEY,
    relations oid[] NOT NULL,
    types oid[] NOT NULL,
    checksum bigint NOT NULL,
    state text NOT NULL
);

CREATE TABLE slicerelay.horizon (
    number bigint PRIMARY KEY,
    epoch bigint NOT NULL,
    catalog_state bigint NOT NULL,
    created_at timestamptz NOT NULL DEFAULT clock_timestamp(),
    snapshot pg_snapshot NOT NULL DEFAULT pg_current_snapshot()
);

-- The journal keeps the records after the horizon of every unexpired lease.
CREATE TABLE slicerelay.journal_lease (
    reader text PRIMARY KEY,
    horizon bigint NOT NULL,
    expires_at timestamptz NOT NULL
);

-- stripe is xid % 16. With an index on xid alone, all writers would contend for the lock of its last leaf page.
CREATE TABLE slicerelay.journal_0 (stripe bigint, xid xid8, relation oid, old_row text, new_row text)
    WITH (autovacuum_enabled = off, vacuum_truncate = off);
CREATE INDEX ON slicerelay.journal_0 (stripe, xid);
CREATE TABLE slicerelay.journal_1 (LIKE slicerelay.journal_0 INCLUDING INDEXES)
    WITH (autovacuum_enabled = off, vacuum_truncate = off);
CREATE TABLE slicerelay.journal_2 (LIKE slicerelay.journal_0 INCLUDING INDEXES)
    WITH (autovacuum_enabled = off, vacuum_truncate = off);
CREATE TABLE slicerelay.journal_3 (LIKE slicerelay.journal_0 INCLUDING INDEXES)
    WITH (autovacuum_enabled = off, vacuum_truncate = off);

CREATE VIEW slicerelay.journal AS
    TABLE slicerelay.journal_0 UNION ALL TABLE slicerelay.journal_1
    UNION ALL TABLE slicerelay.journal_2 UNION ALL TABLE slicerelay.journal_3;

-- ALTER DEFAULT PRIVILEGES may have granted the new schema to other roles.
DO $$
DECLARE
    role_name text;
BEGIN
    FOR role_name IN
        SELECT DISTINCT CASE a.grantee WHEN 0 THEN 'PUBLIC' ELSE a.grantee::regrole::text END
        FROM pg_namespace n, aclexplode(n.nspacl) a
        WHERE n.nspname = 'slicerelay' AND a.grantee <> n.nspowner
    LOOP
        EXECUTE 'REVOKE ALL ON SCHEMA slicerelay FROM ' || role_name;
    END LOOP;
END $$;

CREATE TABLE IF NOT EXISTS slicerelay.installation (
    singleton boolean PRIMARY KEY DEFAULT true CHECK (singleton),
    format_version integer NOT NULL,
    -- NULL until the first init has created all triggers.
    rules text,
    bindings text,
    rules_revision bigint NOT NULL DEFAULT 0,
    history_accepted_at timestamptz,
    -- Until then, polling relays leave the next horizon number to a caller that needs it for a pinned snapshot.
    reserved_until timestamptz
);
ALTER TABLE slicerelay.installation ADD COLUMN IF NOT EXISTS previous_rules text, ADD COLUMN IF NOT EXISTS previous_bindings text;
INSERT INTO slicerelay.installation (format_version) VALUES (0) ON CONFLICT DO NOTHING;

-- See DeliveryPolicy and PauseStore. A row of office_pause overrides all_paused.
ALTER TABLE slicerelay.installation
    ADD COLUMN IF NOT EXISTS all_paused boolean NOT NULL DEFAULT false,
    ADD COLUMN IF NOT EXISTS pause_revision bigint NOT NULL DEFAULT 0;
CREATE TABLE IF NOT EXISTS slicerelay.office_pause (
    office_id text PRIMARY KEY,
    paused boolean NOT NULL,
    exempt_horizon bigint NOT NULL DEFAULT -1,
    removal text NOT NULL DEFAULT ''
);
ALTER TABLE slicerelay.office_pause ADD COLUMN IF NOT EXISTS exempt_epoch bigint NOT NULL DEFAULT 0,
    ADD COLUMN IF NOT EXISTS resume_horizon bigint NOT NULL DEFAULT 0,
    ADD COLUMN IF NOT EXISTS resume_table_ids bigint[] NOT NULL DEFAULT '{}';

-- The delivered tables that have a max_removal_percent.
CREATE OR REPLACE FUNCTION slicerelay.list_limited_tables() RETURNS bigint[] LANGUAGE sql STABLE AS $$
    SELECT ARRAY(
        SELECT json_object_keys(bindings::json -> 'maxRemovalPercents')::bigint FROM slicerelay.installation
        INTERSECT SELECT (json_array_elements(bindings::json -> 'deliveredTables') ->> 'id')::bigint FROM slicerelay.installation)
$$;

-- See PauseCommands.
ALTER TABLE slicerelay.installation ADD COLUMN IF NOT EXISTS pause_scope uuid NOT NULL DEFAULT pg_catalog.gen_random_uuid();
CREATE TABLE IF NOT EXISTS slicerelay.pause_command (
    office_id text UNIQUE,
    paused boolean NOT NULL,
    revision bigint NOT NULL
);

-- One run of the source server, or the part of it before or after an accept-history.
-- origin identifies the cluster and this schema, and a dump does not preserve it.
CREATE TABLE IF NOT EXISTS slicerelay.epoch (
    id bigint PRIMARY KEY DEFAULT uuid_hash_extended(gen_random_uuid(), 0),
    first_horizon bigint NOT NULL UNIQUE,
    origin text NOT NULL,
    server_started_at timestamptz NOT NULL DEFAULT pg_postmaster_start_time()
);
-- superseded: accept-history has run since the epoch began, which gives up its lineage on any other server. See History.
-- follows_clock_reset: the clock was behind history_accepted_at after that acceptance.
ALTER TABLE slicerelay.epoch ADD COLUMN IF NOT EXISTS superseded boolean NOT NULL DEFAULT false,
    ADD COLUMN IF NOT EXISTS follows_clock_reset boolean NOT NULL DEFAULT false;
-- Format version 3 stored only the time of an acceptance.
UPDATE slicerelay.epoch SET superseded = true WHERE first_horizon < (
    SELECT max(first_horizon) FROM slicerelay.epoch, slicerelay.installation
    WHERE format_version = 3 AND server_started_at < history_accepted_at);

-- The run of the server in which accept-history last ran. No restore or failover has followed the acceptance while that run lasts.
ALTER TABLE slicerelay.installation ADD COLUMN IF NOT EXISTS accepting_server_started_at timestamptz;
UPDATE slicerelay.installation SET accepting_server_started_at = pg_catalog.pg_postmaster_start_time()
WHERE format_version < 6 AND history_accepted_at BETWEEN pg_catalog.pg_postmaster_start_time() AND pg_catalog.now();
-- The lineages that a relay or an office has had, and of which this source has no epoch. superseded is as in epoch.
CREATE TABLE IF NOT EXISTS slicerelay.lost_lineage (
    lineage bigint PRIMARY KEY,
    superseded boolean NOT NULL
);

-- Every backup of an earlier format version must get the same scope, and commands that precede those of a later backup.
UPDATE slicerelay.installation SET pause_scope = lpad(to_hex(id), 32, '0')::uuid
FROM (SELECT id FROM slicerelay.epoch ORDER BY first_horizon LIMIT 1) first_epoch WHERE format_version IN (3, 4);
INSERT INTO slicerelay.pause_command
SELECT NULL, true, 2 * pause_revision FROM slicerelay.installation WHERE format_version = 4 AND all_paused
UNION ALL SELECT office_id, paused, 2 * pause_revision + 1 FROM slicerelay.office_pause, slicerelay.installation
WHERE format_version = 4 AND (paused OR all_paused)
ON CONFLICT DO NOTHING;

-- A state of the catalog in which the rules compile and every captured table has its trigger.
CREATE TABLE IF NOT EXISTS slicerelay.catalog_state (
    first_horizon bigint PRIMARY KEY,
    relations oid[] NOT NULL,
    types oid[] NOT NULL,
    checksum bigint NOT NULL,
    state text NOT NULL
);
ALTER TABLE slicerelay.catalog_state ADD COLUMN IF NOT EXISTS vacant_names name[] NOT NULL DEFAULT '{}';

CREATE TABLE IF NOT EXISTS slicerelay.horizon (
    number bigint PRIMARY KEY,
    epoch bigint NOT NULL,
    catalog_state bigint NOT NULL,
    created_at timestamptz NOT NULL DEFAULT clock_timestamp(),
    snapshot pg_snapshot NOT NULL DEFAULT pg_current_snapshot()
);

-- The journal keeps the records after the horizon of every unexpired lease.
CREATE TABLE IF NOT EXISTS slicerelay.journal_lease (
    reader text PRIMARY KEY,
    horizon bigint NOT NULL,
    expires_at timestamptz NOT NULL
);

-- Apart from installation, which every poll reads: an open transaction keeps all later versions of this row.
CREATE TABLE IF NOT EXISTS slicerelay.journal_state (
    singleton boolean PRIMARY KEY DEFAULT true CHECK (singleton),
    active_segment integer NOT NULL DEFAULT 0,
    rotated_at timestamptz NOT NULL DEFAULT now(),
    -- No stored horizon has a lower number.
    pruned_below bigint NOT NULL DEFAULT 0
);
INSERT INTO slicerelay.journal_state DEFAULT VALUES ON CONFLICT DO NOTHING;

-- The writers' copy of active_segment. Reading a sequence needs no snapshot, and setting one is no DDL, so a rotation fires
-- no event trigger and changes no schema dump. Any value is safe, because relays read all segments.
CREATE SEQUENCE IF NOT EXISTS slicerelay.active_segment MINVALUE 0;
SELECT setval('slicerelay.active_segment', active_segment) FROM slicerelay.journal_state;

-- The lower bound skips the deleted horizons that an open transaction keeps in the index.
CREATE OR REPLACE VIEW slicerelay.oldest_horizon AS
    SELECT *, xmin AS inserted_by FROM slicerelay.horizon
    WHERE number >= (SELECT pruned_below FROM slicerelay.journal_state) ORDER BY number LIMIT 1;

-- stripe is xid % 16. With an index on xid alone, all writers would contend for the lock of its last leaf page.
-- Records may hold rows that row-level security hides from a member of pg_read_all_data. The segments therefore have it
-- too, with no policy, and ANALYZE stores no sample of their rows in pg_statistic, which that role can read.
-- It can also read TOAST tables, which STORAGE MAIN uses only for a tuple that exceeds a page.
-- A record with a part_stripe, which is negative, has its images in the tuples of that stripe. Their relation is an offset.
DO $$
BEGIN
    FOR segment IN 0..3 LOOP
        CONTINUE WHEN to_regclass('slicerelay.journal_' || segment) IS NOT NULL;
        EXECUTE format('
            CREATE TABLE %1$s (stripe bigint, xid xid8, relation oid, old_row text, new_row text,
                part_stripe bigint, old_part bytea, new_part bytea)
                WITH (autovacuum_enabled = off, vacuum_truncate = off);
            CREATE INDEX ON %1$s (stripe, xid);
            ALTER TABLE %1$s ENABLE ROW LEVEL SECURITY, %2$s',
            'slicerelay.journal_' || segment,
            (SELECT string_agg(format('ALTER %1$s SET STATISTICS 0, ALTER %1$s SET STORAGE MAIN', name), ', ')
                FROM unnest('{old_row, new_row, old_part, new_part}'::text[]) name));
    END LOOP;
END $$;

CREATE OR REPLACE VIEW slicerelay.journal_tuple WITH (security_invoker) AS
    SELECT *, 0 AS segment, ctid AS tuple_id FROM slicerelay.journal_0 UNION ALL SELECT *, 1, ctid FROM slicerelay.journal_1
    UNION ALL SELECT *, 2, ctid FROM slicerelay.journal_2 UNION ALL SELECT *, 3, ctid FROM slicerelay.journal_3;

CREATE OR REPLACE VIEW slicerelay.segment_size AS
SELECT segment, pg_relation_size('slicerelay.journal_' || segment) / current_setting('block_size')::integer AS page_count
FROM generate_series(0, 3) segment;

CREATE OR REPLACE FUNCTION slicerelay.join_parts(target_stripe bigint, is_new boolean) RETURNS text LANGUAGE plpgsql STABLE COST 1 AS $$
BEGIN
    RETURN (
        SELECT convert_from(
            string_agg(CASE WHEN is_new THEN new_part ELSE old_part END, '' ORDER BY relation), getdatabaseencoding())
        FROM slicerelay.journal_tuple WHERE stripe = target_stripe);
END $$;

CREATE OR REPLACE VIEW slicerelay.journal WITH (security_invoker) AS
SELECT stripe, xid, relation,
    CASE WHEN part_stripe IS NULL THEN old_row ELSE slicerelay.join_parts(part_stripe, false) END AS old_row,
    CASE WHEN part_stripe IS NULL THEN new_row ELSE slicerelay.join_parts(part_stripe, true) END AS new_row,
    segment, tuple_id
FROM slicerelay.journal_tuple
WHERE xid IS NOT NULL;

-- ALTER DEFAULT PRIVILEGES may have granted the new schema to other roles.
DO $$
DECLARE
    role_name text;
BEGIN
    FOR role_name IN
        SELECT DISTINCT CASE a.grantee WHEN 0 THEN 'PUBLIC' ELSE a.grantee::regrole::text END
        FROM pg_namespace n, aclexplode(n.nspacl) a
        WHERE n.nspname = 'slicerelay' AND a.grantee <> n.nspowner AND n.xmin = pg_current_xact_id()::xid
    LOOP
        EXECUTE 'REVOKE ALL ON SCHEMA slicerelay FROM ' || role_name;
    END LOOP;
END $$;

-- The control log, compacted by key. See ControlEntry. Writers lock the row of control_head, so batches commit in the order of their numbers.
CREATE TABLE IF NOT EXISTS slicerelay.control_head (
    singleton boolean PRIMARY KEY DEFAULT true CHECK (singleton),
    installation_id bigint NOT NULL DEFAULT pg_catalog.uuid_hash_extended(pg_catalog.gen_random_uuid(), 0),
    batch_number bigint NOT NULL DEFAULT 0,
    token_count bigint NOT NULL DEFAULT 0
);
INSERT INTO slicerelay.control_head DEFAULT VALUES ON CONFLICT DO NOTHING;

-- The latest batches. A restored source issues a number again, but with another stamp.
CREATE TABLE IF NOT EXISTS slicerelay.control_batch (
    number bigint PRIMARY KEY,
    stamp uuid NOT NULL DEFAULT pg_catalog.gen_random_uuid()
);

-- The columns from batch_number on describe this source's copy, and are not merged.
CREATE TABLE IF NOT EXISTS slicerelay.control_entry (
    key text PRIMARY KEY,
    kind text NOT NULL,
    version bigint NOT NULL,
    office_id text,
    durable boolean NOT NULL,
    value jsonb NOT NULL,
    batch_number bigint NOT NULL,
    first_horizon bigint NOT NULL,
    token_number bigint,
    used_at timestamptz
);
CREATE INDEX IF NOT EXISTS control_entry_batch_number_idx ON slicerelay.control_entry (batch_number);
CREATE INDEX IF NOT EXISTS control_entry_kind_idx ON slicerelay.control_entry (kind, office_id);

-- See OfficeTracker. office_values has the change records up to tracked_horizon.
CREATE TABLE IF NOT EXISTS slicerelay.office_tracker (
    singleton boolean PRIMARY KEY DEFAULT true CHECK (singleton),
    tracked_horizon bigint,
    layout text,
    -- Changes whenever a relay must read the control log before it commits its batch.
    stamp uuid NOT NULL DEFAULT pg_catalog.gen_random_uuid()
);
INSERT INTO slicerelay.office_tracker DEFAULT VALUES ON CONFLICT DO NOTHING;
CREATE TABLE IF NOT EXISTS slicerelay.office_values (
    office_id text PRIMARY KEY,
    hashes text NOT NULL
);

-- A member of pg_read_all_data needs no grant, but row-level security with no policy shows it no row. It can read pg_statistic and
-- TOAST tables too.
ALTER TABLE slicerelay.control_entry ENABLE ROW LEVEL SECURITY, ALTER value SET STATISTICS 0, ALTER value SET STORAGE MAIN,
    ALTER key SET STATISTICS 0, ALTER office_id SET STATISTICS 0;
ALTER TABLE slicerelay.office_values ENABLE ROW LEVEL SECURITY, ALTER hashes SET STATISTICS 0, ALTER hashes SET STORAGE MAIN,
    ALTER office_id SET STATISTICS 0;

DO $$
DECLARE
    statement text;
BEGIN
    -- ALTER DEFAULT PRIVILEGES may have granted the new tables to other roles.
    FOR statement IN
        SELECT DISTINCT format('REVOKE ALL ON slicerelay.control_entry FROM %s CASCADE', CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END)
        FROM pg_catalog.pg_class, pg_catalog.aclexplode(relacl) WHERE oid = 'slicerelay.control_entry'::regclass AND grantee <> relowner
    LOOP
        EXECUTE statement;
    END LOOP;
    IF to_regclass('slicerelay.security') IS NULL THEN
        RETURN;
    END IF;
    LOCK slicerelay.security, slicerelay.credential, slicerelay.revocation, slicerelay.tls_identity, slicerelay.pause_command,
        slicerelay.office_table, slicerelay.office_row;
    IF EXISTS (TABLE slicerelay.security) THEN
        -- A restore of a format 6 dump leaves the tables above. Relays return their durable entries.
        TRUNCATE slicerelay.control_entry, slicerelay.control_batch, slicerelay.office_values;
        INSERT INTO slicerelay.control_batch VALUES (0);
        UPDATE slicerelay.control_head SET installation_id = s.installation_id, batch_number = 0,
            token_count = greatest((SELECT max(id) FROM slicerelay.credential), pg_sequence_last_value('slicerelay.credential_id_seq'), 0)
        FROM slicerelay.security s;
        INSERT INTO slicerelay.control_entry
        SELECT DISTINCT ON (key) key, kind, version, office_id, durable OR kind IN ('rotation', 'binding'), value, 0, first_horizon, token_number, used_at
        FROM ({format_6_entries}) entry ORDER BY key, version DESC;
        UPDATE slicerelay.office_tracker SET tracked_horizon = (SELECT tracked_horizon FROM slicerelay.office_table), layout = NULL, stamp = DEFAULT;
    END IF;
    DROP TABLE IF EXISTS slicerelay.security, slicerelay.credential, slicerelay.revocation, slicerelay.tls_identity, slicerelay.pause_command,
        slicerelay.office_table, slicerelay.office_row, slicerelay.office_layout CASCADE;
    FOR statement IN
        SELECT 'DROP FUNCTION ' || oid::regprocedure FROM pg_catalog.pg_proc
        WHERE pronamespace = 'slicerelay'::regnamespace AND proname = ANY ('{record_revocation, is_suspended, change_security_revision,
            normalize_office_id, has_equal_hashes, list_shared_values, compute_similarity, split_fields, parse_office_id, parse_office_row,
            list_office_fields, list_office_leaves, compute_office_versions, compute_key_version, read_office_rows, find_moved_offices,
            find_renumbered_offices, suspend_tokens, get_reuse_marker, mark_omitted_offices, load_office_rows, record_office_layouts,
            record_office_table, count_office_versions, apply_office_reload, apply_office_records, track_office_rows}')
    LOOP
        EXECUTE statement;
    END LOOP;
END $$;

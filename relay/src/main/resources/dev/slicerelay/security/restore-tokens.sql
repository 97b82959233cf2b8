-- The horizons that a relay remembers for a missing token are of another history, so it starts at the present one.
-- Its id may have, or later get, another row than the one that the relay remembers. An absent row therefore counts as deleted, and
-- the token as older than every insertion.
-- Format argument: compare-office-row.sql.
WITH shared AS MATERIALIZED (SELECT slicerelay.list_shared_values('{}')), token AS (
    SELECT t.*, lost_row, row_id, is_absent, is_replaced
    FROM unnest(?::text[], ?::text[], ?::bigint[], ?::text[], ?::text[], ?::text[], ?::text[],
        ?::boolean[], ?::bigint[], ?::bigint[], ?::bigint[], ?::text[])
    AS t (uid, office_id, secret_generation, secret_hash, fingerprint, rotation_nonce,
        next_secret_hash, office_exists, created_micros, absent_micros, reinstatement_count, office_row)
    LEFT JOIN LATERAL (SELECT office_row::jsonb) lost(lost_row) ON uid::uuid NOT IN (SELECT uid FROM slicerelay.credential)
    CROSS JOIN LATERAL (%s) comparison
), deleted_row AS (
    INSERT INTO slicerelay.office_row (id, hashes, deleted_horizon)
    SELECT DISTINCT ON (row_id) row_id, lost_row -> 'hashes', -1 FROM token WHERE lost_row IS NOT NULL AND is_absent
    ON CONFLICT (id) DO UPDATE SET hashes = excluded.hashes
)
INSERT INTO slicerelay.credential (uid, office_id, secret_generation, secret_hash, fingerprint, rotation_nonce,
    next_secret_hash, office_exists, created_at, absent_since, reinstatement_count, first_horizon, observed_horizon, created_snapshot)
SELECT uid::uuid, office_id, secret_generation, secret_hash, fingerprint, rotation_nonce::uuid,
    next_secret_hash, office_exists, to_timestamp(created_micros / 1e6),
    CASE WHEN is_replaced THEN slicerelay.get_reuse_marker() ELSE to_timestamp(nullif(absent_micros, 0) / 1e6) END,
    reinstatement_count, horizon, horizon, CASE WHEN lost_row IS NULL THEN pg_current_snapshot() ELSE '1:1:' END
FROM slicerelay.find_present_horizon() horizon, token
ON CONFLICT (uid) DO UPDATE
SET secret_generation = excluded.secret_generation, secret_hash = excluded.secret_hash, fingerprint = excluded.fingerprint,
    rotation_nonce = excluded.rotation_nonce, next_secret_hash = excluded.next_secret_hash,
    office_exists = excluded.office_exists, absent_since = excluded.absent_since, reinstatement_count = excluded.reinstatement_count

-- The horizons that a relay remembers for a missing token are of another history, so it starts at the present one.
-- If the source has lost the reuse of an id, the id has its earlier row again, which the missing tokens were not created for.
WITH token AS (
    SELECT *, to_timestamp(nullif(absent_micros, 0) / 1e6) AS absent_since,
        uid::uuid IN (SELECT uid FROM slicerelay.credential) AS is_stored
    FROM unnest(?::text[], ?::text[], ?::bigint[], ?::text[], ?::text[], ?::text[], ?::text[],
        ?::boolean[], ?::bigint[], ?::bigint[], ?::bigint[])
    AS token (uid, office_id, secret_generation, secret_hash, fingerprint, rotation_nonce,
        next_secret_hash, office_exists, created_micros, absent_micros, reinstatement_count)
)
INSERT INTO slicerelay.credential (uid, office_id, secret_generation, secret_hash, fingerprint, rotation_nonce,
    next_secret_hash, office_exists, created_at, absent_since, reinstatement_count, first_horizon, observed_horizon)
SELECT uid::uuid, office_id, secret_generation, secret_hash, fingerprint, rotation_nonce::uuid,
    next_secret_hash, office_exists, to_timestamp(created_micros / 1e6),
    CASE WHEN NOT is_stored AND office_id IN (
        SELECT c.office_id FROM token t JOIN slicerelay.credential c ON c.uid = t.uid::uuid
        WHERE t.absent_since = slicerelay.get_reuse_marker() AND c.absent_since IS NULL
    ) THEN slicerelay.get_reuse_marker() ELSE absent_since END,
    reinstatement_count, horizon, horizon
FROM slicerelay.find_present_horizon() horizon, token
ON CONFLICT (uid) DO UPDATE
SET secret_generation = excluded.secret_generation, secret_hash = excluded.secret_hash, fingerprint = excluded.fingerprint,
    rotation_nonce = excluded.rotation_nonce, next_secret_hash = excluded.next_secret_hash,
    office_exists = excluded.office_exists, absent_since = excluded.absent_since, reinstatement_count = excluded.reinstatement_count

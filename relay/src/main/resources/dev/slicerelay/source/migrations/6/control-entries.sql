-- The tables of format 6 as rows of control_entry. Relays read this query on format 6, and the migration to format 7 stores its result.
-- An entry whose row can vanish without a revocation is not durable.
WITH token AS NOT MATERIALIZED (
    SELECT c.*, coalesce(r.insertion_id::text, '') AS identity, absent_since = to_timestamp(1) AS is_replaced,
        CASE WHEN absent_since = to_timestamp(1) THEN 'replaced' ELSE coalesce(r.insertion_id::text, '') END AS claimed_identity
    FROM slicerelay.credential c LEFT JOIN slicerelay.office_table ON true
    LEFT JOIN slicerelay.office_row r ON r.id = CASE key_form
        WHEN 'CASE_INSENSITIVE' THEN lower(office_id COLLATE "default") WHEN 'PADDED' THEN rtrim(office_id) ELSE office_id END
)
SELECT uid::text AS key, 'token' AS kind, 2 * secret_generation + (next_secret_hash IS NOT NULL)::integer AS version, office_id,
    true AS durable, jsonb_build_object(
        'createdMicros', (extract(epoch FROM created_at) * 1000000)::bigint, 'identity', claimed_identity, 'rowDigest', 'unknown',
        'generation', secret_generation, 'hash', secret_hash, 'fingerprint', fingerprint, 'nextHash', next_secret_hash,
        'nextNonce', CASE WHEN next_secret_hash IS NOT NULL THEN rotation_nonce END) AS value,
    first_horizon, id AS token_number, last_connected_at AS used_at
FROM token
-- See OfficeClaim.UNKNOWN_DIGEST.
UNION ALL SELECT concat_ws('/', 'confirmation', uid, claimed_identity, 'unknown'), 'confirmation', 0, office_id, false, '{}', 0, NULL, NULL
FROM token
UNION ALL SELECT 'rotation/' || uid, 'rotation', 0, office_id, false, jsonb_build_object('nonce', rotation_nonce), 0, NULL, NULL
FROM slicerelay.credential WHERE rotation_nonce IS NOT NULL
UNION ALL SELECT 'binding/' || uid, 'binding', 0, office_id, false, jsonb_build_object('identity', identity, 'suspended', true), 0, NULL, NULL
FROM token WHERE office_exists AND NOT is_replaced
UNION ALL SELECT 'office/' || office_id, 'office', 0, office_id, false, jsonb_build_object(
    'identity', min(identity), 'sinceHorizon', 0, 'closedIdentities', '[]'::jsonb,
    'absentSinceMicros', CASE WHEN bool_or(office_exists) THEN 0 ELSE (extract(epoch FROM max(absent_since)) * 1000000)::bigint END), 0, NULL, NULL
FROM token GROUP BY office_id
UNION ALL SELECT id, CASE WHEN office_id IS NULL THEN 'revocation' ELSE 'office_revocation' END, 9223372036854775807, office_id, true, '{}', 0, NULL, NULL
FROM slicerelay.revocation
UNION ALL SELECT encode(sha256(certificate), 'hex'), 'certificate', generation, NULL, true,
    jsonb_build_object('certificate', encode(certificate, 'hex'), 'privateKey', encode(private_key, 'hex')), 0, NULL, NULL
FROM slicerelay.tls_identity
UNION ALL SELECT encode(sha256(convert_to(admin_password, 'UTF8')), 'hex'), 'secrets', 0, NULL, true,
    jsonb_build_object('commandSecret', command_secret, 'adminPassword', admin_password), 0, NULL, NULL
FROM slicerelay.security
UNION ALL SELECT coalesce('pause/' || office_id, 'pause'), 'pause', revision, office_id, paused, jsonb_build_object('paused', paused), 0, NULL, NULL
FROM slicerelay.pause_command

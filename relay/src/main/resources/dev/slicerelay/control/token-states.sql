-- The state of each valid token. CredentialIndex.findGrant decides the same at a relay.
SELECT token.key, token.office_id, token.token_number, token.used_at, token.value, jsonb_exists(token.value, 'edge') AS is_edge,
    -- DeviceId.formatKey
    CASE WHEN jsonb_exists(token.value, 'device') OR strpos(token.office_id, chr(31)) > 0
        THEN concat(token.office_id, chr(31), token.value ->> 'device') ELSE token.office_id END AS device_key,
    concat(identity, unconfirmed_digest) AS branch,
    coalesce(office.value -> 'absentSinceMicros' = '0', false) AS office_exists, is_suspended,
    (binding.value -> 'suspended' = 'true') IS TRUE AS has_declared_suspension,
    NOT is_suspended AND office.key IS NOT NULL AND (identity <> office.value ->> 'identity' OR unconfirmed_digest IS NOT NULL) IS TRUE AS is_paused,
    nullif(office.value -> 'absentSinceMicros', '0')::bigint AS absent_since_micros
FROM {entries} token
LEFT JOIN {entries} binding ON binding.kind = 'binding' AND binding.key = 'binding/' || token.key
LEFT JOIN {entries} office ON office.kind = 'office' AND office.office_id = token.office_id
CROSS JOIN LATERAL (SELECT coalesce(binding.value, token.value) ->> 'identity', coalesce(binding.value, token.value) ->> 'rowDigest') bound(identity, digest)
LEFT JOIN {entries} confirmation ON confirmation.kind = 'confirmation' AND confirmation.key = 'confirmation/' || token.key || '/' || identity || '/' || digest
CROSS JOIN LATERAL (SELECT CASE WHEN confirmation.key IS NULL THEN digest END) unconfirmed(unconfirmed_digest)
CROSS JOIN LATERAL (SELECT (binding.value -> 'suspended' = 'true' OR jsonb_exists(office.value -> 'closedIdentities', identity)) IS TRUE) state(is_suspended)
WHERE token.kind = 'token'

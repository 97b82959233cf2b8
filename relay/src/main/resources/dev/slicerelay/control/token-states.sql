-- The state of each valid token. CredentialIndex.findGrant decides the same at a relay.
SELECT token.key, token.office_id, token.token_number, token.used_at, token.value, identity,
    coalesce(office.value -> 'absentSinceMicros' = '0', false) AS office_exists, is_suspended,
    (binding.value -> 'suspended' = 'true') IS TRUE AS has_declared_suspension,
    NOT is_suspended AND (identity <> office.value ->> 'identity') IS TRUE AS is_paused,
    nullif(office.value -> 'absentSinceMicros', '0')::bigint AS absent_since_micros, office.value ->> 'identity' AS office_identity
FROM {entries} token
LEFT JOIN {entries} binding ON binding.kind = 'binding' AND binding.key = 'binding/' || token.key
LEFT JOIN {entries} office ON office.kind = 'office' AND office.office_id = token.office_id
CROSS JOIN LATERAL (SELECT coalesce(binding.value, token.value) ->> 'identity') bound(identity)
CROSS JOIN LATERAL (SELECT (binding.value -> 'suspended' = 'true' OR jsonb_exists(office.value -> 'closedIdentities', identity)) IS TRUE) state(is_suspended)
WHERE token.kind = 'token'

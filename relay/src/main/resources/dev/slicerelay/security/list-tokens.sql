-- Parameters: the current fingerprint, the microseconds of absence after which a branch counts as closed, and an office id or NULL.
SELECT token_number, token.office_id, (token.value -> 'createdMicros')::bigint,
    token.value ->> 'fingerprint' <> ? OR rotation.key IS NOT NULL AND rotation.value ->> 'nonce' IS DISTINCT FROM token.value ->> 'completedNonce',
    token.used_at, office_exists, is_suspended OR NOT is_paused AND (absent_since_micros <= slicerelay.to_micros(now()) - ?) IS TRUE, is_paused,
    token.key, token.value ->> 'hash', branch, has_declared_suspension,
    coalesce(token.value ->> 'device', ''), is_edge, token.value #>> '{edge, region, name}'
FROM {tokens} token LEFT JOIN (SELECT key, value FROM {entries} entry WHERE kind = 'rotation') rotation ON rotation.key = 'rotation/' || token.key
WHERE (token.office_id = ?::text) IS NOT FALSE
ORDER BY token_number

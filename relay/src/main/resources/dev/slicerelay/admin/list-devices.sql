-- The keys (DeviceId) of some offices' devices, and whether each has a token.
-- Parameters: whether the tokens of edges count, and twice the array of office ids.
SELECT device_key, bool_or(has_token) FROM (
    SELECT device_key, true AS has_token FROM {tokens} token WHERE (? OR NOT is_edge) AND office_id = ANY (?::text[])
    UNION ALL SELECT office_id, false FROM slicerelay.office_state WHERE regexp_replace(office_id, '\x1f[^\x1f]*$', '') = ANY (?::text[])
) device GROUP BY device_key ORDER BY device_key COLLATE "C"

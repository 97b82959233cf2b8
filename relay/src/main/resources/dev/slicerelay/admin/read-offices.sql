-- Both parameters are the same array of office ids, or NULL for all.
SELECT office_id, relay, report, connected, interrupted, token.office_id IS NOT NULL AS has_token, established_count, is_suspended,
    slicerelay.to_micros(now()) AS now_micros, slicerelay.to_micros(connected_at) AS connected_micros,
    greatest(0, extract(epoch FROM now() - seen_at) * 1000)::bigint AS age_millis,
    greatest(0, extract(epoch FROM now() - updated_at) * 1000)::bigint AS report_age_millis,
    greatest(0, extract(epoch FROM now() - tracked_at) * 1000)::bigint AS untracked_millis
FROM (SELECT * FROM office WHERE (office_id = ANY (?::text[])) IS NOT FALSE) office
FULL JOIN (
    SELECT office_id, bool_and(is_paused OR is_suspended AND office_exists) AS is_suspended
    FROM {tokens} token WHERE (office_id = ANY (?::text[])) IS NOT FALSE GROUP BY office_id
) token USING (office_id)
ORDER BY length(office_id), office_id

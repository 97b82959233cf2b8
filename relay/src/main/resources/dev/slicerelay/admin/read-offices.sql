-- Both parameters are the same array of office ids, or NULL for all.
SELECT office_id, relay, report, connected, interrupted, token.office_id IS NOT NULL AS has_token, established_count, is_suspended,
    token.office_id IS NULL AND EXISTS (SELECT FROM slicerelay.security WHERE restore_pending) AND NOT EXISTS (
        SELECT FROM slicerelay.revocation r WHERE r.office_id = office.office_id AND revoked_at >= connected_at) AS may_have_lost_token,
    slicerelay.to_micros(now()) AS now_micros, slicerelay.to_micros(connected_at) AS connected_micros,
    greatest(0, extract(epoch FROM now() - seen_at) * 1000)::bigint AS age_millis,
    greatest(0, extract(epoch FROM now() - updated_at) * 1000)::bigint AS report_age_millis,
    greatest(0, extract(epoch FROM now() - tracked_at) * 1000)::bigint AS untracked_millis
FROM (SELECT * FROM office WHERE (office_id = ANY (?::text[])) IS NOT FALSE) office
FULL JOIN (
    SELECT office_id, bool_and(office_exists AND absent_since IS NOT NULL) AS is_suspended
    FROM slicerelay.credential WHERE (office_id = ANY (?::text[])) IS NOT FALSE GROUP BY office_id
) token USING (office_id)
ORDER BY length(office_id), office_id

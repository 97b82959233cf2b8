SELECT office_id, relay, report, connected, interrupted, token.office_id IS NOT NULL AS has_token,
    greatest(0, extract(epoch FROM now() - seen_at) * 1000)::bigint AS age_millis
FROM office FULL JOIN (SELECT DISTINCT office_id FROM slicerelay.credential) token USING (office_id)
ORDER BY length(office_id), office_id

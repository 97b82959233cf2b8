-- The tokens of each device, and those of each office's edges. {condition} selects offices.
SELECT office_id, CASE WHEN NOT is_edge THEN device_key END, bool_or(office_exists), count(*), count(*) FILTER (WHERE is_suspended),
    count(*) FILTER (WHERE is_paused), min(token_number) FILTER (WHERE is_paused)
FROM {tokens} token WHERE {condition} GROUP BY 1, 2

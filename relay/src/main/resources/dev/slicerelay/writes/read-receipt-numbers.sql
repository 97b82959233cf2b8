SELECT coalesce((SELECT number FROM slicerelay.receipt r WHERE r.office_id = d.office_id AND r.device = d.device
    ORDER BY number DESC LIMIT 1), 0)
FROM ROWS FROM (pg_catalog.unnest(?::text[]), pg_catalog.unnest(?::text[])) d(office_id, device)

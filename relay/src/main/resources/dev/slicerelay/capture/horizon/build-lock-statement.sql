SELECT first_horizon, (
    SELECT coalesce('LOCK TABLE ' || string_agg(DISTINCT slicerelay.format_access_target(oid), ', ') || ' IN ACCESS SHARE MODE NOWAIT', '')
    FROM pg_class WHERE oid = ANY (relations) AND oid IN (SELECT relation FROM slicerelay.capture_trigger))
FROM slicerelay.catalog_state ORDER BY first_horizon DESC LIMIT 1

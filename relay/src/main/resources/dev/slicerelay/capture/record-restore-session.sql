-- Every role can see the name of another role's application.
UPDATE slicerelay.installation SET restore_seen_at_state = latest.id
FROM (SELECT max(first_horizon) FROM slicerelay.catalog_state) latest(id)
WHERE restore_seen_at_state IS DISTINCT FROM latest.id
    AND EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND application_name = 'pg_restore')

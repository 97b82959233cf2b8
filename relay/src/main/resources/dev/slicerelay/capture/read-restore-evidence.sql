SELECT restore_pid, restore_relation::bigint, restore_relation <> 0 AND NOT EXISTS (SELECT FROM pg_class WHERE oid = restore_relation)
FROM slicerelay.installation WHERE restore_seen_at_state = (SELECT max(first_horizon) FROM slicerelay.catalog_state)

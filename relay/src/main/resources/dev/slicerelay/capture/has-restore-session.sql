SELECT EXISTS (SELECT FROM slicerelay.installation WHERE restore_seen_at_state = (SELECT max(first_horizon) FROM slicerelay.catalog_state))

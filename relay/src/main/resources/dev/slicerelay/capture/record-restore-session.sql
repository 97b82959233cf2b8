UPDATE slicerelay.installation
SET restore_seen_at_state = (SELECT max(first_horizon) FROM slicerelay.catalog_state), restore_pid = ?, restore_relation = ?::bigint

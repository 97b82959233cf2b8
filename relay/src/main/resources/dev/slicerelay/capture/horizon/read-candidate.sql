SELECT number, catalog_state, pg_current_snapshot()::text FROM slicerelay.extensible_horizon

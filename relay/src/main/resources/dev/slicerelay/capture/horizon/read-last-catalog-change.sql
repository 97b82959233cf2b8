SELECT max(first_horizon) FROM slicerelay.catalog_state

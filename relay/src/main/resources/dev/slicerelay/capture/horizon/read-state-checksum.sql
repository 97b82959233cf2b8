SELECT checksum FROM slicerelay.catalog_state WHERE first_horizon = ?

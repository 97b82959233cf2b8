SELECT state FROM slicerelay.catalog_state ORDER BY first_horizon DESC LIMIT 1

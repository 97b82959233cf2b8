-- The latest state, if it has the given checksum and the catalog has not changed since.
SELECT state FROM slicerelay.catalog_state
WHERE first_horizon = (SELECT catalog_state FROM slicerelay.extensible_horizon) AND checksum = ?

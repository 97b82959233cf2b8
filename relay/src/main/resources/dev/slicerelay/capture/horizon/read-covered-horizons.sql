SELECT epoch, number, slicerelay.to_micros(created_at), catalog_state, snapshot::text
FROM slicerelay.read_covered_horizons(?, ?)

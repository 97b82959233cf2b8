SELECT epoch, number, slicerelay.to_micros(created_at), catalog_state, snapshot::text
FROM slicerelay.horizon WHERE number BETWEEN ? AND ? ORDER BY number

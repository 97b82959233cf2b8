INSERT INTO slicerelay.horizon (number, epoch, catalog_state)
SELECT number + 1, epoch, catalog_state FROM slicerelay.extensible_horizon
ON CONFLICT DO NOTHING
RETURNING epoch, number, slicerelay.to_micros(created_at), catalog_state, snapshot::text

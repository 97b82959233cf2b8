INSERT INTO slicerelay.horizon (number, epoch, catalog_state, snapshot)
SELECT number + 1, epoch, catalog_state, ?::pg_snapshot FROM slicerelay.horizon WHERE number = ?
ON CONFLICT DO NOTHING
RETURNING epoch, number, slicerelay.to_micros(created_at), catalog_state, snapshot::text

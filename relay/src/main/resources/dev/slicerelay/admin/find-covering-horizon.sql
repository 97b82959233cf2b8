-- The latest horizon, if it has the present catalog and every change in the snapshot that is the parameter.
SELECT epoch, number, slicerelay.to_micros(created_at) FROM slicerelay.extensible_horizon
WHERE NOT slicerelay.has_records(snapshot, ?::text::pg_snapshot) AND slicerelay.has_markers()

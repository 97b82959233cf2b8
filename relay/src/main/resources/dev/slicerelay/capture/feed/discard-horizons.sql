-- While capture is paused, replaces all horizons by one at the present, so that the records before it can be reclaimed.
-- No relay can reach that horizon, because its predecessor is gone: each finds the gap and rebuilds at a later one.
-- The server may have been restored since the latest horizon, so this one starts an epoch.
WITH latest AS (
    SELECT number, catalog_state FROM (SELECT * FROM slicerelay.horizon ORDER BY number DESC LIMIT 1) h
    WHERE CASE WHEN created_at < now() - ? * interval '1 millisecond'
        AND (SELECT origin = slicerelay.get_origin() FROM slicerelay.epoch WHERE id = h.epoch)
        AND (SELECT checksum <> slicerelay.compute_checksum(relations, types, vacant_names)
            FROM slicerelay.catalog_state WHERE first_horizon = h.catalog_state)
        THEN slicerelay.has_records(snapshot, pg_current_snapshot()) END
), new_epoch AS (
    INSERT INTO slicerelay.epoch (id, follows_clock_reset, first_horizon, origin)
    SELECT id, follows_clock_reset, number + 1, slicerelay.get_origin() FROM latest, slicerelay.generate_epoch()
    RETURNING id, first_horizon
), new_horizon AS (
    INSERT INTO slicerelay.horizon (number, epoch, catalog_state) SELECT first_horizon, id, catalog_state FROM new_epoch, latest
)
DELETE FROM slicerelay.horizon WHERE number <= (SELECT number FROM latest)

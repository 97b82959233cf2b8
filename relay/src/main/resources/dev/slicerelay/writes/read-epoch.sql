-- The epoch of the server's present run, once a relay has begun it.
SELECT id FROM (SELECT * FROM slicerelay.epoch ORDER BY first_horizon DESC LIMIT 1) latest
WHERE server_started_at = pg_postmaster_start_time() AND NOT slicerelay.is_superseded(id)

-- Parameters: the first and the last horizon of the moves.
SELECT office_id, from_horizon, to_horizon, relay, report FROM slicerelay.large_delivery
WHERE to_horizon >= ?::bigint AND from_horizon < ?::bigint ORDER BY to_horizon

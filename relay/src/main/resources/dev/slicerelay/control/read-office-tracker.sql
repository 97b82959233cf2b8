-- Parameters: the horizon up to which the caller knows that no record is untracked, and the last horizon to track.
-- A horizon that begins an epoch but no catalog state follows discarded records.
SELECT tracked_horizon, layout, stamp, earlier.snapshot, later.number, later.snapshot, pg_current_snapshot(),
    greatest(later.number + 1, (SELECT max(first_horizon) FROM slicerelay.epoch), 1), slicerelay.to_micros(now()),
    EXISTS (SELECT FROM slicerelay.epoch JOIN slicerelay.horizon ON number = first_horizon WHERE number > tracked_horizon AND catalog_state < number)
        OR earlier.number IS NULL,
    earlier.number
FROM slicerelay.office_tracker
LEFT JOIN LATERAL (
    SELECT * FROM slicerelay.horizon WHERE tracked_horizon IS NOT NULL AND number >= greatest(tracked_horizon, ?) ORDER BY number LIMIT 1) earlier ON true
LEFT JOIN (SELECT * FROM slicerelay.horizon WHERE number <= ? ORDER BY number DESC LIMIT 1) later ON true

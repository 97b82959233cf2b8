-- Parameter: the last horizon to report for the current epoch.
SELECT id, coalesce(lead(first_horizon) OVER (ORDER BY first_horizon) - 1, ?), slicerelay.to_micros(history_accepted_at),
    superseded, follows_clock_reset AND NOT superseded
FROM slicerelay.epoch, slicerelay.installation

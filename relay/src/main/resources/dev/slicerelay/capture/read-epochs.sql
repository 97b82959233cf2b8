-- Parameter: the last horizon to report for the current epoch.
SELECT id, coalesce(lead(first_horizon) OVER (ORDER BY first_horizon) - 1, ?), slicerelay.to_micros(history_accepted_at),
    superseded,
    -- An epoch that began after the acceptance has an earlier start time.
    NOT superseded AND lead(server_started_at) OVER (ORDER BY first_horizon) < history_accepted_at
FROM slicerelay.epoch, slicerelay.installation

-- The time of the last accept-history in microseconds, or 0.
SELECT coalesce(slicerelay.to_micros(history_accepted_at), 0) FROM slicerelay.installation

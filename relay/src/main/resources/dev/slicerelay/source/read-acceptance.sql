-- The id that accept-history --new-installation replaces, and the time of the last accept-history in microseconds, or 0.
SELECT pause_scope, coalesce(slicerelay.to_micros(history_accepted_at), 0) FROM slicerelay.installation

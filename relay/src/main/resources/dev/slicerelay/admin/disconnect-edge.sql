-- No backend has the process id 0, so the edge counts as down. NULL means that it has stopped.
UPDATE slicerelay.relay_state SET backend_pid = CASE WHEN NOT ? THEN 0 END, updated_at = now() WHERE relay = ? AND backend_pid = pg_backend_pid()

INSERT INTO slicerelay.relay_state VALUES (?, ?, CASE WHEN ? THEN pg_backend_pid() END, now())
ON CONFLICT (relay) DO UPDATE SET (report, backend_pid, updated_at)
    = (excluded.report, excluded.backend_pid, excluded.updated_at)

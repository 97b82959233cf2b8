INSERT INTO slicerelay.relay_state (relay, report, backend_pid, backend_start, updated_at)
SELECT ?, ?, CASE WHEN ? THEN pid END, backend_start, now() FROM pg_stat_get_activity(pg_backend_pid())
ON CONFLICT (relay) DO UPDATE SET (report, backend_pid, backend_start, updated_at)
    = (excluded.report, excluded.backend_pid, excluded.backend_start, excluded.updated_at)

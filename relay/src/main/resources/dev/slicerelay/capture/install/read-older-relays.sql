-- The relays that still have their connection, and cannot use the given format. Release 0.3.0 and earlier report no format.
SELECT relay FROM slicerelay.relay_state r
WHERE coalesce((report::json ->> 'maxSourceFormat')::integer, 0) < ? AND EXISTS (
    SELECT FROM pg_stat_activity a
    WHERE a.pid = r.backend_pid AND a.datname = current_database() AND coalesce(
        a.backend_start = (to_json(r) ->> 'backend_start')::timestamptz, abs(extract(epoch FROM now() - r.updated_at)) < 20))
ORDER BY relay

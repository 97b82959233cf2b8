SELECT relay, report, up, backend_pid IS NULL AS stopped
FROM relay WHERE updated_at > now() - interval '1 day' ORDER BY relay

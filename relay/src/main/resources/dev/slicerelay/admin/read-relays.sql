SELECT relay, report, up, backend_pid IS NULL AS stopped
FROM relay WHERE updated_at > now() - interval '1 day'
    -- An edge without a parent may go on serving for longer.
    OR relay LIKE '%@%' AND backend_pid IS NOT NULL AND updated_at > now() - interval '30 days'
ORDER BY relay

-- Sets lock_timeout so that a wait for a table ends before any session's deadlock check, which runs once, deadlock_timeout
-- after that session began to wait. It ends at once if a holder of the table waits for this session. Parameter: the table.
SELECT set_config('lock_timeout', CASE
    WHEN EXISTS (
        SELECT FROM pg_locks WHERE relation = ?::regclass AND granted AND pg_backend_pid() = ANY (pg_blocking_pids(pid)))
    THEN 1
    ELSE greatest(1, ceil(1000 * extract(epoch FROM 0.8 * check_delay - (
        SELECT coalesce(max(clock_timestamp() - waitstart), '0') FROM pg_locks WHERE waitstart > clock_timestamp() - check_delay))))
    END::text, true)
FROM CAST(current_setting('deadlock_timeout') AS interval) check_delay

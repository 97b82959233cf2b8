-- A quarter of the server's shared lock table, and the number of this session's locks.
SELECT current_setting('max_locks_per_transaction')::integer * current_setting('max_connections')::integer / 4, count(*)
FROM pg_locks WHERE pid = pg_backend_pid()

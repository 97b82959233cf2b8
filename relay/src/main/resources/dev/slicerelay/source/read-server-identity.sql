-- A standby and a restored copy share the system identifier with their original, but not its start time.
SELECT concat_ws('/', pg_postmaster_start_time(), oid), pg_is_in_recovery() FROM pg_database WHERE datname = current_database()

-- Tells triggers that the session is the office's.
SET slicerelay.office = 'on';
-- Text forms must equal those of the source's images.
SET TimeZone = 'UTC';
SET IntervalStyle = 'postgres';
SET extra_float_digits = 3;
SET bytea_output = 'hex';
SET array_nulls = on;
SET xmloption = 'content';
-- A policy that hid a local row from a reference check would let a delete cascade into it.
SET row_security = off;
SET default_transaction_isolation = 'read committed';
SET lock_timeout = '5s';
SET statement_timeout = 0;
SELECT set_config(name, '0', false) FROM pg_settings WHERE name IN ('transaction_timeout', 'idle_session_timeout');
SET idle_in_transaction_session_timeout = 0;
-- The session of a dead office must end soon, because it holds the lock that admits the next one.
SET tcp_keepalives_idle = 10;
SET tcp_keepalives_interval = 3;
SET tcp_keepalives_count = 3;
DO $$
BEGIN
    SET client_connection_check_interval = '1s';
-- A server on Windows cannot check the connection during a statement.
EXCEPTION WHEN invalid_parameter_value OR undefined_object THEN
END $$;
-- Statements probe an index once per array element, often in a table that has no statistics yet.
SET enable_seqscan = off;
SET enable_hashjoin = off;
SET enable_mergejoin = off;
SET jit = off;
-- Otherwise a statement with short arrays is planned for each execution.
SET plan_cache_mode = force_generic_plan;
-- A session that has not set it follows each reload of the server's configuration.
SELECT set_config('synchronous_commit', replace(current_setting('synchronous_commit'), 'off', 'on'), false)

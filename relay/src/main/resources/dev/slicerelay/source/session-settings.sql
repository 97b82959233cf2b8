-- The text form of values.
SET search_path = pg_catalog, pg_temp;
SET TimeZone = 'UTC';
SET DateStyle = 'ISO, YMD';
SET IntervalStyle = 'postgres';
SET extra_float_digits = 3;
SET bytea_output = 'hex';
SET lc_monetary = 'C';
SET quote_all_identifiers = off;
SET standard_conforming_strings = on;
SET array_nulls = on;
SET xmloption = 'content';
-- A policy that would hide rows raises an error instead.
SET row_security = off;
SET default_transaction_isolation = 'read committed';
SET default_transaction_read_only = off;
SET statement_timeout = 0;
SET lock_timeout = 0;
SET idle_in_transaction_session_timeout = 0;
SET idle_session_timeout = 0;
SET jit = off;
-- Only a warning tells that a commit has stopped waiting for a synchronous standby.
SET client_min_messages = notice;
-- The server releases the locks and snapshot of a client that has become unreachable.
SET tcp_keepalives_idle = 15;
SET tcp_keepalives_interval = 5;
SET tcp_keepalives_count = 3;
-- transaction_timeout exists since PostgreSQL 17.
SELECT set_config('transaction_timeout', '0', false) WHERE current_setting('transaction_timeout', true) IS NOT NULL;
SELECT set_config('synchronous_commit',
    CASE current_setting('synchronous_commit') WHEN 'remote_apply' THEN 'remote_apply' ELSE 'on' END, false);
-- A backend whose client has timed out stops waiting for a lock. A server on Windows cannot check for that.
SELECT CASE current_setting('dynamic_shared_memory_type') WHEN 'windows' THEN set_config('lock_timeout', '10s', false)
    ELSE set_config('client_connection_check_interval', '200ms', false) END;

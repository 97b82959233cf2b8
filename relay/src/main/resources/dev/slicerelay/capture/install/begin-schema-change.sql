BEGIN;
SET LOCAL lock_timeout = '200ms';
-- A commit that waited for a standby would keep its locks.
SET LOCAL synchronous_commit = local;
-- Users' event triggers may depend on the database's search path.
SELECT set_config('search_path', reset_val, true) FROM pg_settings
WHERE name = 'search_path' AND EXISTS (SELECT FROM pg_event_trigger WHERE evtenabled <> 'D')

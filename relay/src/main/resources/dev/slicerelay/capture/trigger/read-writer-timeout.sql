-- The lowest default lock_timeout or statement_timeout of another application's session, in milliseconds, or NULL.
-- A session's own SET is not visible, and neither is a server-wide value that a default of this role overrides.
WITH configured AS (
    SELECT setrole, setdatabase, option_name AS name, option_value AS value
    FROM pg_db_role_setting, pg_options_to_table(setconfig)
    WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
), effective AS MATERIALIZED (
    SELECT coalesce(
        (SELECT value FROM configured c WHERE c.name = s.name AND setrole IN (0, usesysid)
            ORDER BY setrole DESC, setdatabase DESC LIMIT 1),
        (SELECT reset_val WHERE NOT EXISTS (
            SELECT FROM configured c WHERE c.name = s.name AND pg_get_userbyid(setrole) = session_user)),
        '0') AS value
    FROM pg_settings s, (
        SELECT DISTINCT usesysid FROM pg_stat_activity
        WHERE datname = current_database() AND application_name <> current_setting('application_name')) roles
    WHERE s.name IN ('lock_timeout', 'statement_timeout')
)
-- set_config returns the value with its unit.
SELECT (extract(epoch FROM min(nullif(set_config('lock_timeout', value, true)::interval, '0'))) * 1000)::bigint FROM effective

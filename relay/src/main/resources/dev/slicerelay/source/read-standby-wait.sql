-- A row if commits wait for a synchronous standby. Without pg_read_all_stats, only this role's waiting backends are visible.
SELECT names FROM current_setting('synchronous_standby_names') names
WHERE names <> '' AND NOT pg_is_in_recovery() AND (
    NOT EXISTS (SELECT FROM pg_stat_replication
        WHERE strpos(names, '*') > 0 OR strpos(lower(names), lower(application_name)) > 0)
    OR EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query_start < now() - interval '5 seconds'
        AND application_name = current_setting('application_name')))

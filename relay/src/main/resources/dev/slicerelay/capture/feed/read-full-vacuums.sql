-- The running VACUUM FULL statements. Those of another role are visible only to its members and to pg_read_all_stats.
SELECT relid, relfilenode, backend_xid || '/' || pg_postmaster_start_time()
FROM pg_stat_progress_cluster progress JOIN pg_stat_activity USING (pid) JOIN pg_class c ON c.oid = relid
WHERE progress.datname = current_database() AND command = 'VACUUM FULL' AND backend_xid IS NOT NULL

-- Changes whenever a new session may get another lc_monetary, or init has read it again.
SELECT concat_ws(' ', pg_conf_load_time(), rules_revision, ARRAY(
    SELECT s.xmin FROM pg_db_role_setting s, unnest(setconfig) item
    WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database())) AND item LIKE 'lc\_monetary=%'
    ORDER BY setdatabase, setrole))
FROM slicerelay.installation

-- The other transactions whose snapshot may precede the last delivery. Autovacuum workers have no user.
SELECT l.virtualxid
FROM pg_stat_activity a JOIN pg_locks l ON l.pid = a.pid AND l.virtualxid = l.virtualtransaction
WHERE a.datname = current_database() AND a.pid <> pg_backend_pid() AND a.usesysid IS NOT NULL
    AND age(a.backend_xmin) >= (SELECT age(xmin) FROM _slicerelay_state)

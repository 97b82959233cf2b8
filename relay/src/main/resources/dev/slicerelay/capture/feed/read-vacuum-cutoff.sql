-- The oldest transaction id whose row versions VACUUM must keep, and whether it is older than every stored horizon.
SELECT id::text, coalesce(age(id) > (SELECT age(inserted_by) FROM slicerelay.oldest_horizon), false)
FROM (
    SELECT unnest(ARRAY[backend_xid, backend_xmin]) FROM pg_stat_activity
    WHERE coalesce(datname = current_database(), true) AND pid NOT IN (SELECT pid FROM pg_stat_progress_vacuum)
    UNION ALL SELECT transaction FROM pg_prepared_xacts
    UNION ALL SELECT xmin FROM pg_replication_slots
) held(id)
WHERE id IS NOT NULL ORDER BY age(id) DESC LIMIT 1

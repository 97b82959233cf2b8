-- Each session that may be a restore, a table that it locks exclusively or 0, and whether it may be dropping objects.
-- Every role can see another role's application name and locks, but its query only as a member of it or of pg_read_all_stats.
WITH session AS (
    SELECT pid, application_name = 'psql' AS is_script, CASE WHEN state <> 'disabled' THEN query END AS query, locks.*
    FROM pg_stat_activity a, LATERAL (
        SELECT min(relation::bigint) FILTER (WHERE mode = 'AccessExclusiveLock'
                AND EXISTS (SELECT FROM pg_class WHERE oid = relation AND relkind NOT IN ('i', 'I', 't'))) AS relation,
            bool_or(mode IN ('RowExclusiveLock', 'ShareLock', 'ShareRowExclusiveLock')) IS TRUE AS is_loading
        FROM pg_locks l WHERE l.pid = a.pid AND locktype = 'relation' AND relation >= 16384) locks
    WHERE datname = current_database() AND (application_name = 'pg_restore'
        -- A plain-text dump that waits at a statement in the exact form of pg_dump.
        OR application_name = 'psql' AND wait_event_type = 'Lock'
            AND query ~ '^(ALTER TABLE (IF EXISTS |)ONLY .+\..+ DROP CONSTRAINT |DROP TRIGGER (IF EXISTS |)slicerelay_capture_)[^,]+;$')
        -- Only a member of a table's owner can drop its foreign keys. The owner of a dropped relation is unknown.
        AND (SELECT bool_or(pg_has_role(a.usesysid, relowner, 'MEMBER') IS NOT FALSE)
            FROM unnest((SELECT relations FROM slicerelay.catalog_state ORDER BY first_horizon DESC LIMIT 1)) watched(id)
            LEFT JOIN pg_class c ON c.oid = watched.id) IS NOT FALSE
)
SELECT pid, coalesce(relation, 0), is_script, coalesce(
    query ~* '(^|;)\s*((ALTER\s[^;]*\s|)DROP\s|CREATE OR REPLACE VIEW|SELECT pg_catalog.lo_unlink)',
    -- The leader of a parallel restore is idle while its workers load.
    NOT is_loading AND (relation IS NOT NULL OR NOT bool_or(is_loading) OVER ()))
FROM session ORDER BY is_script DESC, relation, pid

-- A publisher polls several times a second, so pg_stat_activity shows that a relay is up without any write.
-- The times are NULL for another role's backend, which leaves the periodic update of the row.
WITH relay AS (
    SELECT r.*, r.updated_at > now() - interval '90 seconds' AND EXISTS (
        SELECT FROM pg_stat_activity a
        WHERE a.pid = r.backend_pid
            AND coalesce(a.backend_start <= r.updated_at AND a.state_change > now() - interval '5 seconds', true)) AS up
    FROM slicerelay.relay_state r
), office AS (
    SELECT DISTINCT ON (o.office_id) o.office_id, o.relay, o.report, o.connected AND r.up AS connected,
        o.interrupted OR o.connected AND NOT r.up AS interrupted,
        CASE WHEN o.connected THEN greatest(o.updated_at, r.updated_at) ELSE o.updated_at END AS seen_at
    FROM slicerelay.office_state o JOIN relay r USING (relay)
    ORDER BY o.office_id, o.connected AND r.up DESC, o.connected_at DESC
)

-- A publisher polls several times a second, so pg_stat_activity shows that a relay is up without any write.
-- The times are NULL for another role's backend, and under a default role, which leaves the update of the row every 10 seconds.
-- Each test compares a time with the present only, in both directions, because the clock may have stepped since.
WITH relay AS MATERIALIZED (
    SELECT r.*, EXISTS (
        SELECT FROM pg_stat_activity a
        WHERE a.pid = r.backend_pid AND a.datname = current_database() AND CASE WHEN a.state_change IS NULL OR r.backend_start IS NULL
            THEN abs(extract(epoch FROM now() - r.updated_at)) < 20
            ELSE a.backend_start = r.backend_start AND abs(extract(epoch FROM now() - a.state_change)) < 5 END) AS up
    FROM slicerelay.relay_state r
), office AS (
    SELECT DISTINCT ON (o.office_id) o.office_id, o.relay, o.report, o.connected AND r.up AS connected,
        o.interrupted OR o.connected AND NOT r.up AS interrupted, o.connected_at, o.updated_at,
        CASE WHEN o.connected THEN greatest(o.updated_at, r.updated_at) ELSE o.updated_at END AS seen_at,
        CASE WHEN r.up THEN now() ELSE greatest(o.updated_at, r.updated_at) END AS tracked_at,
        -- The session that an office has abandoned is silent after 5 seconds.
        count(*) FILTER (WHERE o.connected AND r.up AND NOT o.silent AND abs(extract(epoch FROM now() - o.connected_at)) > 8)
            OVER (PARTITION BY o.office_id) AS established_count
    FROM slicerelay.office_state o JOIN relay r USING (relay)
    ORDER BY o.office_id, o.connected AND r.up DESC,
        -- A closed session, such as a duplicate's, yields to an earlier one that has outlasted it and has advanced further.
        NOT (o.connected AND r.up) AND EXISTS (
            SELECT FROM slicerelay.office_state earlier
            WHERE earlier.office_id = o.office_id AND CASE WHEN earlier.connected_at < o.connected_at AND earlier.updated_at > o.updated_at
                AND NOT earlier.silent
                THEN substring(earlier.report FROM '"applied":[^}]*"horizon":(\d+)')::bigint
                    > substring(o.report FROM '"applied":[^}]*"horizon":(\d+)')::bigint END),
        o.connected_at DESC
)

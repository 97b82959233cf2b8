-- Keeps the latest 100 moves and the 10 largest of the last day, or fewer of either once they have 100,000 offices. It keeps their
-- deliveries, and all since the oldest of the latest moves. It skips what another relay is deleting.
WITH ranked AS (
    SELECT horizon, row_number() OVER latest <= 100 AND sum(office_count) OVER latest - office_count < 100000 AS is_latest,
        is_recent AND row_number() OVER largest <= 10 AND sum(office_count) OVER largest - office_count < 100000 AS is_largest
    FROM (SELECT horizon, office_count, row_count, created_micros > max(created_micros) OVER () - 86400000000 AS is_recent FROM slicerelay.move) move
    WINDOW latest AS (ORDER BY horizon DESC), largest AS (ORDER BY is_recent DESC, row_count DESC, horizon DESC)
), expired AS (
    SELECT horizon FROM ranked WHERE NOT (is_latest OR is_largest)
), moves AS (
    DELETE FROM slicerelay.move WHERE horizon IN (SELECT horizon FROM slicerelay.move WHERE horizon IN (TABLE expired) FOR UPDATE SKIP LOCKED)
)
DELETE FROM slicerelay.large_delivery WHERE EXISTS (TABLE expired) AND ctid = ANY (ARRAY(
    SELECT ctid FROM slicerelay.large_delivery
    WHERE to_horizon < (SELECT min(horizon) FROM ranked WHERE is_latest)
        AND NOT int8range(least(from_horizon, to_horizon), to_horizon, '(]')
            && (SELECT coalesce(range_agg(int8range(horizon, horizon, '[]')), '{}') FROM ranked WHERE is_largest)
    FOR UPDATE SKIP LOCKED))

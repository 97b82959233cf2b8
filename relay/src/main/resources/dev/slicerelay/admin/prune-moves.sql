-- Keeps the latest 100 moves, or fewer once they have 100,000 offices, and the deliveries since the oldest.
-- It skips what another relay is deleting.
WITH ranked AS (
    SELECT horizon, row_number() OVER newest <= 100 AND sum(office_count) OVER newest - office_count < 100000 AS is_kept
    FROM slicerelay.move WINDOW newest AS (ORDER BY horizon DESC)
), moves AS (
    DELETE FROM slicerelay.move WHERE horizon IN (
        SELECT horizon FROM slicerelay.move WHERE horizon IN (SELECT horizon FROM ranked WHERE NOT is_kept) FOR UPDATE SKIP LOCKED)
)
DELETE FROM slicerelay.large_delivery WHERE EXISTS (SELECT FROM ranked WHERE NOT is_kept) AND ctid = ANY (ARRAY(
    SELECT ctid FROM slicerelay.large_delivery WHERE to_horizon < (SELECT min(horizon) FROM ranked WHERE is_kept) FOR UPDATE SKIP LOCKED))

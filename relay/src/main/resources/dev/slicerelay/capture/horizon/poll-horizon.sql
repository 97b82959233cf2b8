BEGIN;
-- Appends a horizon if the latest one lacks a committed record. The statement sees horizon n only if n committed before
-- its own snapshot, so the snapshots of consecutive horizons are ordered.
-- A missing marker stands for lost records, and the read of the new horizon's batch then finds the gap.
-- Parameters: a snapshot that the latest horizon is known to cover, the minimum milliseconds between horizons, and
-- the seconds at whose multiples time windows need a horizon even without a record, or 0.
WITH latest AS MATERIALIZED (
    SELECT h.number, h.epoch, h.catalog_state, i.history_accepted_at, CASE
        WHEN pg_current_snapshot()::text = ? AND is_due IS NOT TRUE THEN 'CURRENT'
        WHEN clock_timestamp() BETWEEN h.created_at AND h.created_at + ? * interval '1 millisecond'
            OR clock_timestamp() BETWEEN i.reserved_until - interval '2 seconds' AND i.reserved_until THEN 'DEFERRED'
        WHEN (SELECT checksum <> slicerelay.compute_checksum(relations, types, vacant_names)
            FROM slicerelay.catalog_state WHERE first_horizon = h.catalog_state) THEN 'CATALOG_CHANGED'
        WHEN is_due OR slicerelay.has_records(h.snapshot, pg_current_snapshot()) OR NOT slicerelay.has_markers() THEN 'APPENDED'
        ELSE 'CURRENT' END AS outcome
    FROM (SELECT * FROM slicerelay.horizon ORDER BY number DESC LIMIT 1) h, slicerelay.installation i,
        LATERAL (SELECT floor(date_part('epoch', h.created_at) / period) <> floor(date_part('epoch', now()) / period)
            FROM nullif(?::bigint, 0) period) clock(is_due)
    WHERE i.singleton
), appended AS (
    INSERT INTO slicerelay.horizon (number, epoch, catalog_state)
    SELECT number + 1, epoch, catalog_state FROM latest WHERE outcome = 'APPENDED'
    ON CONFLICT DO NOTHING
    RETURNING number
)
SELECT CASE WHEN outcome = 'APPENDED' AND NOT EXISTS (TABLE appended) THEN 'DEFERRED' ELSE outcome END,
    number, number + (outcome = 'APPENDED')::integer, epoch,
    slicerelay.to_micros(history_accepted_at), pg_current_snapshot()::text
FROM latest;
COMMIT

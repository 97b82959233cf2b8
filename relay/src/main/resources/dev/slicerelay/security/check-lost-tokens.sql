-- Format argument: compare-office-row.sql. Returns the lost tokens whose id has no row, or one that may be another office's.
WITH shared AS MATERIALIZED (SELECT slicerelay.list_shared_values('{}'))
SELECT uid, is_absent
FROM unnest(?::text[], ?::text[], ?::text[]::jsonb[]) AS token (uid, office_id, lost_row), LATERAL (%s) comparison
WHERE is_absent OR is_replaced OR lost_row IS NULL AND insertion_id IS NOT NULL

-- Parameter: the snapshots of consecutive horizons. Samples up to 64 records of each segment, and returns the first batch that
-- fills at least 1,024 pages and a tenth of the journal. Skipping a record costs a scan about a tenth of sending it.
WITH sample AS MATERIALIZED (
    SELECT step, xid
    FROM slicerelay.segment_size size, greatest(256, page_count / 64) step, generate_series(step / 2, page_count - 1, step) page,
        LATERAL (
            SELECT segment, xid FROM slicerelay.journal_tuple WHERE tuple_id = ('(' || page || ',1)')::tid OFFSET 0
        ) record
    WHERE record.segment = size.segment
), batch AS (
    SELECT index - 1 AS index, lag(later) OVER (ORDER BY index) AS earlier, later
    FROM unnest(?::pg_snapshot[]) WITH ORDINALITY horizon(later, index)
)
SELECT index
FROM batch JOIN sample ON pg_visible_in_snapshot(xid, later) AND NOT pg_visible_in_snapshot(xid, earlier)
GROUP BY index
HAVING sum(step) >= greatest(1024, (SELECT sum(page_count) / 10 FROM slicerelay.segment_size))
ORDER BY index LIMIT 1

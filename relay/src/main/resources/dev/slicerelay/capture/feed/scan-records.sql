-- Format arguments: the segment, the first page, the end page, and the snapshots before and after the batch.
SELECT 1::bigint, xid, relation, old_row, new_row
FROM slicerelay.journal
WHERE segment = %d AND tuple_id >= '(%d,0)' AND tuple_id < '(%d,0)'
    AND NOT pg_visible_in_snapshot(xid, '%s') AND pg_visible_in_snapshot(xid, '%s')

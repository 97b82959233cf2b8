-- Format arguments: the segment, the first page, the end page, and the snapshots before and after the batch.
SELECT 1::bigint, xid, relation,
    CASE WHEN (SELECT getdatabaseencoding() IN ('UTF8', 'LATIN1')) THEN old_row ELSE slicerelay.escape_untranslatable(old_row, ' ') END AS old_row,
    CASE WHEN (SELECT getdatabaseencoding() IN ('UTF8', 'LATIN1')) THEN new_row ELSE slicerelay.escape_untranslatable(new_row, ' ') END AS new_row
FROM slicerelay.journal
WHERE segment = %d AND tuple_id >= '(%d,0)' AND tuple_id < '(%d,0)'
    AND NOT pg_visible_in_snapshot(xid, '%s') AND pg_visible_in_snapshot(xid, '%s')

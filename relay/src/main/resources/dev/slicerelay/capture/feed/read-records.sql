-- Format arguments: the arrays of the snapshots before and after each batch.
SELECT batch.index, xid, relation,
    CASE WHEN (SELECT getdatabaseencoding() IN ('UTF8', 'LATIN1')) THEN old_row ELSE slicerelay.escape_untranslatable(old_row, ' ') END AS old_row,
    CASE WHEN (SELECT getdatabaseencoding() IN ('UTF8', 'LATIN1')) THEN new_row ELSE slicerelay.escape_untranslatable(new_row, ' ') END AS new_row
FROM unnest(%s::pg_snapshot[], %s::pg_snapshot[]) WITH ORDINALITY batch(earlier, later, index),
    slicerelay.read_batch(earlier, later) record
ORDER BY batch.index

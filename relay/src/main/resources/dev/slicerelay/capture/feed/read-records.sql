-- Format arguments: the arrays of the snapshots before and after each batch.
SELECT batch.index, xid, relation, old_row, new_row
FROM unnest(%s::pg_snapshot[], %s::pg_snapshot[]) WITH ORDINALITY batch(earlier, later, index),
    slicerelay.read_batch(earlier, later) record
ORDER BY batch.index

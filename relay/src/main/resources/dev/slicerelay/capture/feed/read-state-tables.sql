-- The tables whose rows are updated or deleted, and whether each is much larger than its rows need.
SELECT oid::regclass::text, pg_total_relation_size(oid) > 131072 + 4 * slicerelay.count_row_bytes(oid)
FROM pg_class WHERE relnamespace = 'slicerelay'::regnamespace AND relkind = 'r' AND relname !~ '^journal_[0-9]'
    -- These grow with office writes, and autovacuum maintains them.
    AND relname <> ALL ('{write_log, receipt, rejected_write, inserted_row, remapped_key}')

-- Deletes a limited number of rows from each table, and returns the largest count. A rejected write stays until it is discarded.
WITH input AS (
    SELECT now() - ?::text::interval AS cutoff, ?::integer AS row_limit
), log AS (
    DELETE FROM slicerelay.write_log WHERE ctid = ANY (ARRAY(
        SELECT ctid FROM slicerelay.write_log WHERE decided_at < (SELECT cutoff FROM input) AND state <> 'rejected'
        ORDER BY decided_at LIMIT (SELECT row_limit FROM input) FOR UPDATE SKIP LOCKED))
    RETURNING 1
), inserted AS (
    DELETE FROM slicerelay.inserted_row WHERE ctid = ANY (ARRAY(
        SELECT ctid FROM slicerelay.inserted_row WHERE inserted_at < (SELECT cutoff FROM input)
        ORDER BY inserted_at LIMIT (SELECT row_limit FROM input) FOR UPDATE SKIP LOCKED))
    RETURNING 1
), receipts AS (
    DELETE FROM slicerelay.receipt WHERE ctid = ANY (ARRAY(
        SELECT ctid FROM slicerelay.receipt WHERE number < (SELECT slicerelay.to_micros(cutoff) FROM input)
        LIMIT (SELECT row_limit FROM input) FOR UPDATE SKIP LOCKED))
    RETURNING 1
), remapped AS (
    DELETE FROM slicerelay.remapped_key WHERE remapped_at < (SELECT cutoff FROM input)
)
SELECT greatest((SELECT count(*) FROM log), (SELECT count(*) FROM inserted), (SELECT count(*) FROM receipts))

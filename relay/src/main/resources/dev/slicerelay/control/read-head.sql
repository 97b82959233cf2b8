-- The parameters are a cursor. A restore loads the tables in any order, and creates the primary key of each after its rows.
SELECT installation_id, batch_number, coalesce((SELECT stamp::text FROM slicerelay.control_batch WHERE number = batch_number), ''),
    EXISTS (SELECT FROM slicerelay.control_batch WHERE number = ? AND stamp::text = ?), slicerelay.to_micros(now())
FROM slicerelay.control_head
WHERE 3 = (SELECT count(*) FROM pg_constraint WHERE contype = 'p'
    AND conrelid = ANY ('{slicerelay.control_head, slicerelay.control_batch, slicerelay.control_entry}'::text[]::regclass[]))

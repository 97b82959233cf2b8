-- Reading a sequence locks it, and a migration must not wait for that.
SELECT set_config('lock_timeout', '20ms', true);
-- The condition on the epoch keeps a restored source from raising the watermark of the history that it has left.
INSERT INTO slicerelay.key_watermark (epoch, table_id, column_id, last_value)
SELECT e.id, s.table_id, s.column_id, value
FROM unnest(?::bigint[], ?::integer[], ?::bigint[]) s(table_id, column_id, sequence_id)
CROSS JOIN LATERAL (
    SELECT CASE WHEN has_sequence_privilege(sequence_id::oid, 'SELECT, USAGE') THEN pg_sequence_last_value(sequence_id::oid) END OFFSET 0
) sequence(value)
JOIN slicerelay.epoch e ON e.id = ? AND server_started_at = pg_postmaster_start_time() AND origin = slicerelay.get_origin()
WHERE value > coalesce((SELECT last_value FROM slicerelay.key_watermark w
    WHERE w.epoch = e.id AND w.table_id = s.table_id AND w.column_id = s.column_id), 0)
ORDER BY 2, 3
ON CONFLICT (epoch, table_id, column_id) DO UPDATE SET last_value = excluded.last_value, recorded_at = now()

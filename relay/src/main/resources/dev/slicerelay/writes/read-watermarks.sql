-- For each sequence, its present value, and one that it had reached before the history with the given position was lost.
SELECT CASE WHEN has_sequence_privilege(sequence_id::oid, 'SELECT, USAGE') THEN coalesce(pg_sequence_last_value(sequence_id::oid), 0)
    ELSE 9223372036854775807 END, coalesce((
    SELECT max(last_value) FROM slicerelay.key_watermark w
    WHERE w.table_id = s.table_id AND w.column_id = s.column_id AND (epoch = ? OR slicerelay.to_micros(recorded_at) < ?)), 0)
FROM unnest(?::bigint[], ?::integer[], ?::bigint[]) s(table_id, column_id, sequence_id)

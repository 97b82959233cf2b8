SELECT table_id, column_id, value FROM slicerelay.remapped_key
WHERE office_id = ? AND lost_value = ? AND slicerelay.to_micros(remapped_at) > ?

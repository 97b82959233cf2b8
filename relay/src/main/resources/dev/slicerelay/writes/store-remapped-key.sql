INSERT INTO slicerelay.remapped_key (office_id, table_id, column_id, lost_value, value) VALUES (?, ?, ?, ?, ?)
ON CONFLICT (office_id, table_id, column_id, lost_value) DO UPDATE SET value = excluded.value, remapped_at = pg_catalog.now()

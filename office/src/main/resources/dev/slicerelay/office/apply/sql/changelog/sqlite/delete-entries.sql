DELETE FROM slicerelay_change WHERE table_name = ? AND change_id < ?

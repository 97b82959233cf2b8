DELETE FROM slicerelay_change WHERE change_id = ANY (ARRAY(
    SELECT change_id FROM slicerelay_change WHERE table_name = ? AND change_id < ? FOR UPDATE SKIP LOCKED))

-- If no relay has seen the office's row yet, the period of its absence starts again.
UPDATE slicerelay.credential
SET absent_since = CASE WHEN NOT office_exists THEN now() END, absent_row_hash = NULL,
    reinstatement_count = reinstatement_count + 1
WHERE office_id = ANY (?::text[]) AND slicerelay.is_suspended(office_exists, absent_since)

-- A lateral subquery. It compares lost_row, which a relay remembers for a lost token, with the present row of office_id.
SELECT slicerelay.normalize_office_id(office_id, key_form) AS row_id,
    r.id IS NULL AND (key_form IS NOT NULL OR lost_row ->> 'insertionId' IS NOT NULL) AS is_absent,
    r.id IS NOT NULL AND lost_row IS NOT NULL AND r.insertion_id::text IS DISTINCT FROM lost_row ->> 'insertionId'
        AND slicerelay.compute_similarity(lost_row -> 'hashes', r.hashes, (TABLE shared), (TABLE shared), default_column_ids) < 3 AS is_replaced,
    r.insertion_id
FROM (SELECT) singleton
LEFT JOIN slicerelay.office_table ON true
LEFT JOIN slicerelay.office_row r
    ON r.id = slicerelay.normalize_office_id(office_id, key_form) AND coalesce(deleted_horizon, omitted_horizon) IS NULL

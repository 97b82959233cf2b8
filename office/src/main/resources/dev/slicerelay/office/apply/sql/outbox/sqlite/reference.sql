(SELECT (SELECT v.value FROM slicerelay_outbox_operation e CROSS JOIN json_each(e.operation, '$.values') v
    WHERE json_type(reference, '$.write_id') IS NULL AND e.sequence = o.sequence AND e.operation_index = json_extract(reference, '$.from')
        AND v.key = json_extract(reference, '$.column') AND v.type <> 'object'
    UNION ALL
    SELECT v.value FROM slicerelay_outbox_entry e
    LEFT JOIN _slicerelay_outbox_receipt r ON r.nonce = e.nonce
    CROSS JOIN json_each(CASE WHEN NOT json_valid(coalesce(r.result, e.result)) THEN NULL WHEN r.nonce IS NOT NULL THEN r.result WHEN {is_settled} THEN e.result END,
        '$[' || json_extract(reference, '$.from') || ']') v
    WHERE e.write_id = CAST(json_extract(reference, '$.write_id') AS TEXT) AND v.key = coalesce(json_extract(reference, '$.column'), 'result')
    UNION ALL
    SELECT v.value FROM slicerelay_outbox_entry e
    CROSS JOIN json_each(CASE WHEN json_valid(e.operations) THEN e.operations END, '$[' || json_extract(reference, '$.from') || '].values') v
    WHERE e.write_id = CAST(json_extract(reference, '$.write_id') AS TEXT) AND v.key = json_extract(reference, '$.column') AND v.type <> 'object')
    FROM (SELECT {member} AS reference LIMIT 1))

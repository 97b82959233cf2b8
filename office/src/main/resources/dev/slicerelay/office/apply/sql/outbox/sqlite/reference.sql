(SELECT coalesce(
        (SELECT value FROM json_each(CASE WHEN json_valid(w.result) THEN w.result END, '$[' || json_extract(m.value, '$.from') || ']')
            WHERE key = json_extract(m.value, '$.column')),
        (SELECT value FROM json_each(CASE WHEN json_valid(w.operations) THEN w.operations END, '$[' || json_extract(m.value, '$.from') || '].values')
            WHERE key = json_extract(m.value, '$.column') AND type <> 'object'))
    FROM slicerelay_outbox w WHERE w.write_id = coalesce(json_extract(m.value, '$.write_id'), o.write_id))

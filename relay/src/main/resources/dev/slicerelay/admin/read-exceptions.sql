-- Until an office's current relay has stored a complete list, that of its previous relay applies.
SELECT office_id, entries, schema_hash IS NOT NULL AS has_schema, table_ids
FROM slicerelay.exception_page LEFT JOIN slicerelay.exception_schema USING (schema_hash)
JOIN (
    SELECT DISTINCT ON (office_id) office_id, p.relay, p.list_id
    FROM slicerelay.exception_page p JOIN slicerelay.office_state s USING (office_id, relay) JOIN office USING (office_id)
    WHERE p.is_last AND office_id = coalesce(?, office_id)
    ORDER BY office_id, p.relay = office.relay DESC, s.connected_at DESC
) list USING (office_id, relay, list_id)
ORDER BY length(office_id), office_id, page_index

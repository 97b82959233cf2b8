-- A restore of only the user's tables can return an office id to an earlier office. Other values may be a lost update, so none may
-- have stayed, unless the id has had a token that was suspended or revoked. The parameter is the bindings of the restored tables.
WITH restored(office_rows) AS MATERIALIZED (
    SELECT slicerelay.read_office_rows((?::json -> 'officeId')::jsonb)
), reused(id) AS (
    SELECT office_id FROM slicerelay.credential WHERE slicerelay.is_suspended(office_exists, absent_since)
    UNION SELECT office_id FROM slicerelay.revocation
)
SELECT slicerelay.suspend_tokens(jsonb_agg(jsonb_build_object('id', id, 'horizon', 9223372036854775807)))
FROM slicerelay.office_row, slicerelay.office_table
-- A restore that includes office_row leaves no catalog state.
WHERE insertion_id IS NOT NULL AND EXISTS (TABLE slicerelay.catalog_state)
    AND slicerelay.compute_similarity(hashes, coalesce((TABLE restored) -> id, hashes), (SELECT slicerelay.list_shared_values('{}')),
        (SELECT slicerelay.list_shared_values(office_rows) FROM restored), default_column_ids)
        < CASE WHEN id IN (SELECT slicerelay.normalize_office_id(id, (SELECT key_form FROM slicerelay.office_table)) FROM reused) THEN 2 ELSE 1 END

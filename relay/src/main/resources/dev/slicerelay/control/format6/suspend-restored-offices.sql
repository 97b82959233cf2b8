-- A restore of only the user's tables can return an office id to an earlier office. Other values may be a lost update, so the id
-- must have a suspended token, or a revoked one and no value that stayed. The parameter is the bindings of the restored tables.
WITH restored(office_rows) AS MATERIALIZED (
    SELECT slicerelay.read_office_rows((?::json -> 'officeId')::jsonb)
), reused(office_id, min_similarity) AS (
    SELECT office_id, 2 FROM slicerelay.credential WHERE slicerelay.is_suspended(office_exists, absent_since)
    UNION SELECT office_id, 1 FROM slicerelay.revocation WHERE office_id IS NOT NULL
)
SELECT slicerelay.suspend_tokens(jsonb_agg(jsonb_build_object('id', id, 'horizon', 9223372036854775807)))
FROM slicerelay.office_row, slicerelay.office_table
-- A restore that includes office_row leaves no catalog state.
WHERE insertion_id IS NOT NULL AND EXISTS (TABLE slicerelay.catalog_state)
    AND slicerelay.compute_similarity(hashes, coalesce((TABLE restored) -> id, hashes), (SELECT slicerelay.list_shared_values('{}')),
        (SELECT slicerelay.list_shared_values(office_rows) FROM restored), default_column_ids)
        < (SELECT max(min_similarity) FROM reused WHERE slicerelay.normalize_office_id(office_id, key_form) = id)

-- Before format version 5, the deletion of an office left no row in office_row. Its values are unknown, so they equal no others.
DO $$
BEGIN
    IF to_regclass('slicerelay.credential') IS NOT NULL AND EXISTS (TABLE slicerelay.office_row) THEN
        INSERT INTO slicerelay.office_row (id, hashes, deleted_horizon)
        SELECT DISTINCT ON (row_id) row_id, (
            SELECT jsonb_object_agg(value, 'unknown ' || row_id)
            FROM slicerelay.installation, json_each_text(bindings::json #> '{officeId, columnIds}')), loaded_horizon
        FROM slicerelay.credential, slicerelay.office_table, slicerelay.normalize_office_id(office_id, key_form) row_id
        -- The row of a later token may still be untracked, and a reinstatement admits any row.
        WHERE first_horizon <= loaded_horizon AND reinstatement_count = 0
        ON CONFLICT (id) DO NOTHING;
    END IF;
END $$

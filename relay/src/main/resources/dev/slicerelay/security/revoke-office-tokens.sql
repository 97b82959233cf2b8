WITH revocation AS (
    INSERT INTO slicerelay.revocation (id, office_id) VALUES (gen_random_uuid(), ?) RETURNING office_id
)
DELETE FROM slicerelay.credential WHERE office_id = (TABLE revocation)

-- Parameter: an office id, or NULL for every office.
UPDATE slicerelay.credential SET rotation_nonce = coalesce(rotation_nonce, gen_random_uuid())
WHERE office_id = coalesce(?, office_id)

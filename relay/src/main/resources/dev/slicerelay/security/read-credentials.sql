SELECT uid, office_id, slicerelay.to_micros(created_at),
    secret_generation, secret_hash, fingerprint, rotation_nonce, next_secret_hash,
    first_horizon, observed_horizon, office_exists, slicerelay.to_micros(absent_since),
    slicerelay.is_suspended(office_exists, absent_since), reinstatement_count, (
        SELECT jsonb_build_object('insertionId', insertion_id, 'hashes', hashes) FROM slicerelay.office_row r
        WHERE r.id = slicerelay.normalize_office_id(office_id, (SELECT key_form FROM slicerelay.office_table)))
FROM slicerelay.credential ORDER BY id

SELECT uid, office_id, slicerelay.to_micros(created_at),
    secret_generation, secret_hash, fingerprint, rotation_nonce, next_secret_hash,
    first_horizon, observed_horizon, office_exists, slicerelay.to_micros(absent_since),
    slicerelay.is_suspended(office_exists, absent_since), reinstatement_count
FROM slicerelay.credential ORDER BY id

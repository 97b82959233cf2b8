SELECT id, office_id, created_at, rotation_nonce IS NOT NULL OR fingerprint <> ?,
    last_connected_at, office_exists, slicerelay.is_suspended(office_exists, absent_since)
FROM slicerelay.credential ORDER BY id

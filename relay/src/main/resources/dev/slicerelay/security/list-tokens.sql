SELECT id, office_id, created_at, rotation_nonce IS NOT NULL OR fingerprint <> ?
FROM slicerelay.credential ORDER BY id

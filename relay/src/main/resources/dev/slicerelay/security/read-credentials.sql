SELECT office_id, secret_hash, fingerprint, rotation_nonce, next_secret_hash FROM slicerelay.credential

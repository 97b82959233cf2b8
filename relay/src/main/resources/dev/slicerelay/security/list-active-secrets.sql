SELECT secret_hash FROM slicerelay.credential WHERE NOT slicerelay.is_suspended(office_exists, absent_since)

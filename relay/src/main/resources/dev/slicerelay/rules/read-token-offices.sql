SELECT office_id, bool_or(office_exists) FROM slicerelay.credential GROUP BY office_id ORDER BY office_id

SELECT office_id, bool_or(office_exists) FROM {tokens} token GROUP BY office_id ORDER BY office_id

-- The offices that have no token which receives rows, and either a paused token or a row.
SELECT office_id, bool_or(is_paused), bool_or(office_exists) FROM {tokens} token
GROUP BY office_id HAVING bool_and(is_paused OR is_suspended) AND bool_or(is_paused OR office_exists) ORDER BY office_id

-- The offices that exist again and have only suspended tokens.
SELECT office_id FROM slicerelay.credential
GROUP BY office_id HAVING bool_and(office_exists AND absent_since IS NOT NULL) ORDER BY office_id

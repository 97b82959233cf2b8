INSERT INTO slicerelay.security (installation_id, command_secret, admin_password)
VALUES (?, ?, ?) ON CONFLICT DO NOTHING

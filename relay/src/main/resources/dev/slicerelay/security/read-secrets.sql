SELECT installation_id, command_secret, admin_password, revision FROM slicerelay.security

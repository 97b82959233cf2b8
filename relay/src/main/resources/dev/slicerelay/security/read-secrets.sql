SELECT installation_id, command_secret, admin_password FROM slicerelay.security

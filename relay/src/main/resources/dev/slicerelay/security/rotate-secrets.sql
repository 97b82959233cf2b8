UPDATE slicerelay.security SET admin_password = ?, command_secret = ?, revision = DEFAULT

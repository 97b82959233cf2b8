UPDATE slicerelay.security SET restore_pending = ?, revision = DEFAULT

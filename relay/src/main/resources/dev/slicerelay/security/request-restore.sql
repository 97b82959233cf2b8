UPDATE slicerelay.security SET restore_request = gen_random_uuid(), revision = DEFAULT

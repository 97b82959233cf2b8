UPDATE slicerelay.installation SET pause_scope = DEFAULT

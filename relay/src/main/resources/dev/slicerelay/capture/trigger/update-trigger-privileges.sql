SELECT slicerelay.update_trigger_privileges()

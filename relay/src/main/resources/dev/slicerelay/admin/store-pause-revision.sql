UPDATE slicerelay.relay_state SET saved_pause_revision = ? WHERE backend_pid = pg_backend_pid()

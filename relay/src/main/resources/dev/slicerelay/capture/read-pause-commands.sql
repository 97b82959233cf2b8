SELECT pause_scope, office_id, paused, revision FROM slicerelay.installation LEFT JOIN slicerelay.pause_command ON true

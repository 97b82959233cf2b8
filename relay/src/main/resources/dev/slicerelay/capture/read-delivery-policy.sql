SELECT NULL AS office_id, all_paused, 0, '', bindings FROM slicerelay.installation
UNION ALL SELECT office_id, paused, exempt_horizon, removal, NULL FROM slicerelay.office_pause
ORDER BY office_id NULLS FIRST

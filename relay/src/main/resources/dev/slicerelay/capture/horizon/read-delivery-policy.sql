SELECT NULL AS office_id, all_paused, 0, '', bindings, 0, 0, '{}'::bigint[] FROM slicerelay.installation
UNION ALL SELECT office_id, paused, exempt_horizon, removal, NULL, resume_horizon, exempt_epoch, resume_table_ids FROM slicerelay.office_pause
ORDER BY office_id NULLS FIRST

UPDATE slicerelay.installation SET all_paused = ?;
UPDATE slicerelay.office_pause AS stored SET paused = NOT paused, removal = '',
    resume_horizon = CASE WHEN stored.removal = '' THEN stored.resume_horizon ELSE (SELECT max(number) + 1 FROM slicerelay.horizon) END,
    resume_table_ids = CASE WHEN stored.removal = '' THEN stored.resume_table_ids ELSE (SELECT slicerelay.list_limited_tables()) END
WHERE paused <> ?

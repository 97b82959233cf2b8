INSERT INTO slicerelay.office_pause AS stored (paused, office_id) SELECT DISTINCT ?::boolean, unnest(?::text[])
ON CONFLICT (office_id) DO UPDATE SET paused = excluded.paused, removal = '',
    resume_horizon = CASE WHEN stored.removal = '' THEN stored.resume_horizon ELSE (SELECT max(number) + 1 FROM slicerelay.horizon) END,
    resume_table_ids = CASE WHEN stored.removal = '' THEN stored.resume_table_ids ELSE (SELECT slicerelay.list_limited_tables()) END
WHERE stored.paused <> excluded.paused

INSERT INTO slicerelay.office_pause AS stored (paused, office_id) SELECT DISTINCT ?::boolean, unnest(?::text[])
ON CONFLICT (office_id) DO UPDATE SET paused = excluded.paused, removal = '' WHERE stored.paused <> excluded.paused

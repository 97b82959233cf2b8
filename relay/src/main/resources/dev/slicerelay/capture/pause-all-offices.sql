UPDATE slicerelay.installation SET all_paused = ?;
UPDATE slicerelay.office_pause SET paused = NOT paused, removal = '' WHERE paused <> ?

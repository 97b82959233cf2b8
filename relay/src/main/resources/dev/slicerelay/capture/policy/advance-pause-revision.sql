-- The clock orders the commands of different histories.
UPDATE slicerelay.installation SET pause_revision = greatest(pause_revision + 1, slicerelay.to_micros(clock_timestamp()));

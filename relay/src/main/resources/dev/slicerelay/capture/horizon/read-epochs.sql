-- Parameter: the last horizon to report for the current epoch.
SELECT id, coalesce(lead(first_horizon) OVER (ORDER BY first_horizon) - 1, ?), slicerelay.to_micros(history_accepted_at),
    superseded, (SELECT slicerelay.get_superseded_micros()),
    ARRAY(SELECT lineage FROM slicerelay.lost_lineage WHERE superseded EXCEPT SELECT id >> 32 FROM slicerelay.epoch)
FROM slicerelay.epoch, slicerelay.installation

SELECT slicerelay.truncate_segment(segment)
FROM slicerelay.journal_state, generate_series(0, 3) segment WHERE segment <> active_segment

SELECT id FROM slicerelay.pending_definition
WHERE announced AND NOT EXISTS (SELECT FROM slicerelay.live_preparation WHERE reader <> ?)

SELECT id FROM slicerelay.pending_definition WHERE NOT EXISTS (SELECT FROM slicerelay.journal_lease WHERE expires_at > now())

-- A repeated report, which may arrive after resume, changes nothing.
INSERT INTO slicerelay.office_pause AS stored (office_id, paused, exempt_horizon, removal) VALUES (?, true, ?, ?)
ON CONFLICT (office_id) DO UPDATE SET paused = true, exempt_horizon = excluded.exempt_horizon, removal = excluded.removal
WHERE stored.exempt_horizon <> excluded.exempt_horizon

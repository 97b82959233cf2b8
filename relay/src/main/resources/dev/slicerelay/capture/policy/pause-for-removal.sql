-- A repeated report, which may arrive after resume, changes nothing. One about a later horizon pauses the office again.
INSERT INTO slicerelay.office_pause AS stored (office_id, paused, exempt_epoch, exempt_horizon, removal) VALUES (?, true, ?, ?, ?)
ON CONFLICT (office_id) DO UPDATE
SET paused = true, exempt_epoch = excluded.exempt_epoch, exempt_horizon = excluded.exempt_horizon, removal = excluded.removal
WHERE stored.exempt_horizon <> excluded.exempt_horizon OR stored.exempt_epoch NOT IN (0, excluded.exempt_epoch)
    OR (NOT stored.paused AND stored.resume_horizon < ?)

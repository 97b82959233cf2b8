ON CONFLICT (id) DO UPDATE
SET hash = ?5, image = ?6, phase = ?7, state = ?8, reason = ?9, blocker = nullif(?10, ''), definite = ?11

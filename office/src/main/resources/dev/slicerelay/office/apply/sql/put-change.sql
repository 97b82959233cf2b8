INSERT INTO change (id, table_index, row_key, label, saved_hash, image, phase, state, reason, blocker, definite)
VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8, ?9, nullif(?10, ''), ?11)
ON CONFLICT (id) DO UPDATE
SET image = ?6, phase = ?7, state = ?8, reason = ?9, blocker = nullif(?10, ''), definite = ?11

INSERT INTO change (id, table_index, row_key, label_hash, saved_hash, image, phase, state, reason, blocker, blocker_hash,
                    definite)
VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8, ?9, ?10, ?11, ?12)
ON CONFLICT (id) DO UPDATE
SET image = ?6, phase = ?7, state = ?8, reason = ?9, blocker = ?10, blocker_hash = ?11, definite = ?12

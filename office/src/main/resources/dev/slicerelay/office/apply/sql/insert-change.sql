-- An error ends the transaction. With FAIL, SQLite does not journal the pages of each statement. Phase 0 is SAVED.
INSERT OR FAIL INTO change (id, table_index, row_key, label, hash, image, phase, state, reason, blocker, definite, saved_hash)
VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8, ?9, nullif(?10, ''), ?11, iif(?7 = 0, ?5, NULL))

INSERT INTO _slicerelay_exception (id, table_index, row_key, image, state, reason, blocker, definite, label, present)
VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?)
ON CONFLICT (id) DO UPDATE
SET image = excluded.image, state = excluded.state, reason = excluded.reason, blocker = excluded.blocker,
    definite = excluded.definite, present = excluded.present

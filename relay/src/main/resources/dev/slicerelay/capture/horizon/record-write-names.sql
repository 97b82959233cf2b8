INSERT INTO slicerelay.write_names (names_id, digest, names) VALUES (?, ?, ?)
ON CONFLICT (names_id, digest) DO UPDATE SET recorded_at = now()

INSERT INTO slicerelay.journal_lease VALUES (?, ?, now() + ? * interval '1 millisecond')
ON CONFLICT (reader) DO UPDATE SET horizon = excluded.horizon, expires_at = excluded.expires_at

-- Leases the records after the relay's checkpoint, or else after the horizon that it has read. A lease ends one retention
-- after the next horizon was created, or after the relay's last table copy if that is later. The last quarter of a
-- checkpoint's lease is not used, so that the lease does not expire before its renewal.
-- Parameters: the reader, the retention, the time since the last copy, the checkpoint's horizon and the horizon read.
WITH input AS (
    SELECT ?::text AS reader, ? * interval '1 millisecond' AS retention, now() - ?::bigint * interval '1 millisecond' AS copied_at,
        ?::bigint AS durable_horizon, ?::bigint AS read_horizon
), candidate AS (
    SELECT number, retention
        + greatest(copied_at, least(now(), (SELECT created_at FROM slicerelay.horizon WHERE number = h.number + 1))) AS expires_at
    FROM input JOIN slicerelay.horizon h ON number IN (durable_horizon, read_horizon)
), chosen AS (
    SELECT * FROM input, candidate
    WHERE expires_at > now() + CASE number WHEN read_horizon THEN interval '0' ELSE retention / 4 END
    ORDER BY number LIMIT 1
)
INSERT INTO slicerelay.journal_lease SELECT reader, number, expires_at FROM chosen
WHERE NOT EXISTS (
    SELECT FROM slicerelay.journal_lease stored
    WHERE stored.reader = chosen.reader AND stored.horizon = chosen.number
        AND stored.expires_at BETWEEN chosen.expires_at - retention / 8 AND chosen.expires_at + retention / 8)
ON CONFLICT (reader) DO UPDATE SET horizon = excluded.horizon, expires_at = excluded.expires_at

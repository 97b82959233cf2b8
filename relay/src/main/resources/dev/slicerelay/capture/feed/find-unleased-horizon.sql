-- The latest horizon, or 0 if a relay leases any.
SELECT coalesce(max(number), 0) FROM slicerelay.horizon
WHERE NOT EXISTS (SELECT FROM slicerelay.journal_lease lease JOIN slicerelay.horizon ON number = lease.horizon WHERE expires_at > now())

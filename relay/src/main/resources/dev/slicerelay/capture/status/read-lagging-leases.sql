-- The leases that have been behind for five minutes or for half of their retention, with the seconds since and left.
SELECT reader, extract(epoch FROM now() - created_at)::bigint, extract(epoch FROM expires_at - now())::bigint
FROM slicerelay.journal_lease lease JOIN slicerelay.horizon ON number = lease.horizon + 1
WHERE expires_at > now() AND now() - created_at > least(interval '5 minutes', expires_at - now())
ORDER BY reader

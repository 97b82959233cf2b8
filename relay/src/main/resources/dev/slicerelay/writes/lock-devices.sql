-- For each device, whether this transaction has its lock, and the source's clock in microseconds.
SELECT pg_catalog.pg_try_advisory_xact_lock(key), slicerelay.to_micros(pg_catalog.now())
FROM pg_catalog.unnest(?::bigint[]) key

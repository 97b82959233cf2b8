-- The estimate of the page count needs no lock.
SELECT oid::regclass::text FROM pg_class WHERE oid = ANY (?::oid[]) AND relpages > ? LIMIT 1

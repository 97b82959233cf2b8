SET lock_timeout = '10s'; SELECT pg_advisory_lock(hashtextextended('slicerelay installer', 0))

-- A restore loads the tables in any order, and creates the primary key of each after its rows.
SELECT count(*) = 4 FROM pg_constraint WHERE contype = 'p'
    AND conrelid = ANY ('{slicerelay.security, slicerelay.tls_identity, slicerelay.credential, slicerelay.revocation}'::text[]::regclass[])

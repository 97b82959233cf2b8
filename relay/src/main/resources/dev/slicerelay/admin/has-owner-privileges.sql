SELECT pg_has_role(r.oid, nspowner, 'MEMBER') FROM pg_roles r, pg_namespace WHERE rolname = ? AND nspname = 'slicerelay'

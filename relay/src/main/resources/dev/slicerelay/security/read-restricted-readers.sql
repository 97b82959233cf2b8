-- The login roles that may read every table, but not the rows that row-level security hides.
SELECT r.rolname FROM pg_roles r, pg_class c
WHERE c.oid = 'slicerelay.security'::regclass AND r.rolcanlogin AND NOT r.rolbypassrls
    AND pg_has_role(r.oid, 'pg_read_all_data', 'MEMBER') AND NOT pg_has_role(r.oid, c.relowner, 'USAGE')
ORDER BY 1

-- Everyone may run a new function, and ALTER DEFAULT PRIVILEGES may have granted more.
DO $$
DECLARE
    role_name text;
BEGIN
    FOR role_name IN
        SELECT 'PUBLIC' UNION SELECT grantee::regrole::text FROM pg_namespace n, LATERAL (
            SELECT nspacl UNION ALL SELECT proacl FROM pg_proc WHERE pronamespace = n.oid) object(acl), aclexplode(acl)
        WHERE nspname = 'slicerelay_monitor' AND grantee NOT IN (0, nspowner)
    LOOP
        EXECUTE format('REVOKE ALL ON SCHEMA slicerelay_monitor FROM %1$s; REVOKE ALL ON ALL FUNCTIONS IN SCHEMA slicerelay_monitor FROM %1$s', role_name);
    END LOOP;
END $$

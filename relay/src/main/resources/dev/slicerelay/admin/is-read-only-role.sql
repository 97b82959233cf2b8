-- Whether this role lacks the owner's privileges, but has been granted the functions that monitor the fleet.
SELECT EXISTS (SELECT FROM pg_namespace WHERE nspname = 'slicerelay' AND NOT pg_has_role(nspowner, 'USAGE'))
    AND EXISTS (SELECT FROM pg_namespace, aclexplode(nspacl) access
        WHERE nspname = 'slicerelay_monitor' AND access.grantee <> 0 AND pg_has_role(access.grantee, 'USAGE'))

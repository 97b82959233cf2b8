-- Whether grant has created the schema, and the roles that may use it.
SELECT obj_description(oid, 'pg_namespace') IS NOT DISTINCT FROM 'Created by slicerelay grant',
    ARRAY(SELECT DISTINCT pg_get_userbyid(grantee)::text FROM aclexplode(nspacl) WHERE grantee NOT IN (0, nspowner) ORDER BY 1)
FROM pg_namespace WHERE nspname = 'slicerelay_monitor'

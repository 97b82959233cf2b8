-- Gives the schema to the least privileged role through which its owner owns the captured tables, so that all members of
-- that role can use the installation. A superuser keeps it, because its relays would run functions that the role can replace.
-- Format argument: the ids of the captured tables.
DO $$
DECLARE
    new_owner regrole := (
        SELECT r.oid FROM pg_namespace n JOIN pg_roles old ON old.oid = n.nspowner, pg_roles r
        WHERE n.nspname = 'slicerelay' AND r.oid <> old.oid AND NOT old.rolsuper AND NOT r.rolsuper
            AND pg_has_role(old.oid, r.oid, 'USAGE') AND r.rolname <> 'pg_database_owner'
            AND (SELECT bool_and(pg_has_role(r.oid, relowner, 'USAGE')) FROM pg_class WHERE oid = ANY (ARRAY%s::oid[]))
        ORDER BY (SELECT count(*) FROM pg_roles other WHERE pg_has_role(r.oid, other.oid, 'USAGE')), r.oid LIMIT 1);
    object record;
BEGIN
    IF new_owner IS NULL THEN
        RETURN;
    END IF;
    EXECUTE 'ALTER SCHEMA slicerelay OWNER TO ' || new_owner::text;
    -- A column's sequence follows its table.
    FOR object IN
        SELECT type, identity FROM pg_depend d, pg_identify_object(classid, objid, 0)
        WHERE refclassid = 'pg_namespace'::regclass AND refobjid = 'slicerelay'::regnamespace AND deptype = 'n'
            AND obj_description(objid, classid::regclass::name) = 'Created by slicerelay init'
            AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid) = (d.classid, d.objid) AND deptype IN ('a', 'i'))
    LOOP
        EXECUTE 'ALTER ' || object.type || ' ' || object.identity || ' OWNER TO ' || new_owner::text;
    END LOOP;
EXCEPTION WHEN insufficient_privilege THEN
    -- Since PostgreSQL 16, a membership can withhold the right to give objects to the role.
    RETURN;
END $$

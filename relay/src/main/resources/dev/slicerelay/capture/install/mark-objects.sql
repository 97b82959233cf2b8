-- Marks what this transaction has created, so that read-foreign-objects.sql can tell it from a user's objects.
DO $$
DECLARE
    object record;
BEGIN
    FOR object IN
        SELECT type, identity FROM pg_depend, pg_identify_object(classid, objid, 0)
        WHERE refclassid = 'pg_namespace'::regclass AND refobjid = 'slicerelay'::regnamespace
            AND xmin = pg_current_xact_id()::xid
    LOOP
        EXECUTE format('COMMENT ON %s %s IS %L', object.type, object.identity, 'Created by slicerelay init');
    END LOOP;
END $$;

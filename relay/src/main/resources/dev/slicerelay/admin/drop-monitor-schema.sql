-- Fails, and drops nothing, if a user's object is in the schema or depends on one of its functions.
DO $$
DECLARE
    function_name text;
BEGIN
    FOR function_name IN SELECT oid::regprocedure::text FROM pg_proc WHERE pronamespace = to_regnamespace('slicerelay_monitor')
        AND obj_description(oid, 'pg_proc') = 'Created by slicerelay grant'
    LOOP
        EXECUTE 'DROP FUNCTION ' || function_name;
    END LOOP;
    DROP SCHEMA slicerelay_monitor;
END $$

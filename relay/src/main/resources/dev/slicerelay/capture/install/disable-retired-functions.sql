-- Empties the functions that retire-shared-functions.sql has renamed. Dropping one would wait for the other role's locks.
DO $$
DECLARE
    function_name name;
BEGIN
    FOR function_name IN
        SELECT proname FROM pg_proc WHERE pronamespace = 'slicerelay'::regnamespace AND proname ~ '^retired_[0-9]+$' AND prosecdef
    LOOP
        EXECUTE format('CREATE OR REPLACE FUNCTION slicerelay.%I() RETURNS trigger LANGUAGE plpgsql AS %L',
            function_name, 'BEGIN RETURN NULL; END');
    END LOOP;
END $$

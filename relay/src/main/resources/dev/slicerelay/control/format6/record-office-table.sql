-- A raise of the format after the caller's snapshot has dropped the function, and leads to another catalog state.
DO $$
BEGIN
    IF to_regproc('slicerelay.record_office_table') IS NOT NULL THEN
        PERFORM slicerelay.record_office_table();
    END IF;
END $$

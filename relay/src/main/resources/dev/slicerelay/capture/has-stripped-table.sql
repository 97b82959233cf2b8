-- Whether one of the given tables has neither a foreign key nor a capture trigger.
SELECT EXISTS (
    SELECT FROM pg_class c WHERE oid = ANY (?::oid[])
        AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = c.oid AND contype = 'f')
        AND NOT EXISTS (
            SELECT FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid WHERE tgrelid = c.oid AND pronamespace = 'slicerelay'::regnamespace))

-- Parameters: the ids of the tables to omit, and whether to include tables that the latest catalog state lacks.
-- Only its owner can lock a table and drop its trigger, but dropping the schema slicerelay removes every trigger.
SELECT DISTINCT tgrelid::regclass::text FROM pg_proc p JOIN pg_trigger ON tgfoid = p.oid JOIN pg_class c ON c.oid = tgrelid
WHERE pronamespace = 'slicerelay'::regnamespace AND (proname ~ '^capture_' OR proname = 'ignore_statement')
    AND tgparentid = 0 AND pg_has_role(relowner, 'USAGE') AND tgrelid <> ALL (?::oid[])
    AND (? OR tgrelid = ANY ((SELECT relations FROM slicerelay.catalog_state ORDER BY first_horizon DESC LIMIT 1)::oid[]))

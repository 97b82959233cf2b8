-- Parameters: the ids of the tables to omit, and whether to include tables that the latest catalog state lacks.
-- Only its owner can lock a table and drop its trigger, but dropping the schema slicerelay removes every trigger.
SELECT DISTINCT tgrelid::regclass::text FROM pg_proc p
JOIN pg_depend ON refclassid = p.tableoid AND refobjid = p.oid AND classid = 'pg_trigger'::regclass
JOIN pg_trigger t ON t.oid = objid JOIN pg_class c ON c.oid = tgrelid
WHERE pronamespace = 'slicerelay'::regnamespace AND (proname ~ '^capture_' OR proname = 'ignore_statement')
    AND tgparentid = 0 AND pg_has_role(relowner, 'USAGE') AND tgrelid <> ALL (?::oid[])
    AND (? OR tgrelid = ANY ((SELECT relations FROM slicerelay.catalog_state ORDER BY first_horizon DESC LIMIT 1)::oid[]))

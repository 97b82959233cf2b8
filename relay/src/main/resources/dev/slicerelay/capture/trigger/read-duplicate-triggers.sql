-- The tables with a second row trigger, or with a statement trigger that records nothing.
SELECT tgrelid::regclass::text FROM pg_proc p
JOIN pg_depend ON refclassid = p.tableoid AND refobjid = p.oid AND classid = 'pg_trigger'::regclass
JOIN pg_trigger t ON t.oid = objid JOIN pg_class c ON c.oid = tgrelid
WHERE pronamespace = 'slicerelay'::regnamespace AND proname IN ('capture_1', 'capture_2', 'capture_3', 'ignore_statement')
    AND tgparentid = 0 AND pg_has_role(relowner, 'USAGE')
GROUP BY tgrelid HAVING count(*) > 1

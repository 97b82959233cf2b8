-- The tables with a second row trigger, or with a statement trigger that records nothing.
SELECT tgrelid::regclass::text FROM pg_proc p JOIN pg_trigger ON tgfoid = p.oid JOIN pg_class c ON c.oid = tgrelid
WHERE pronamespace = 'slicerelay'::regnamespace AND proname IN ('capture_1', 'capture_2', 'capture_3', 'ignore_statement')
    AND tgparentid = 0 AND pg_has_role(relowner, 'USAGE')
GROUP BY tgrelid HAVING count(*) > 1

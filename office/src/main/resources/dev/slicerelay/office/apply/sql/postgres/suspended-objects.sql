-- The statements that suspend and restore each constraint and trigger that would prevent or observe a reload of a table.
SELECT format('ALTER TABLE %s DROP CONSTRAINT %I', conrelid::regclass, conname),
    format('ALTER TABLE %1$s ADD CONSTRAINT %2$I %3$s; COMMENT ON CONSTRAINT %2$I ON %1$s IS %4$L',
        conrelid::regclass, conname, pg_get_constraintdef(oid), obj_description(oid, 'pg_constraint'))
FROM pg_constraint
WHERE (conrelid IN (TABLE tree) OR confrelid IN (TABLE tree))
    AND conparentid = 0 AND coninhcount = 0 AND (contype = 'f' OR NOT convalidated)
UNION ALL
SELECT format('ALTER TABLE ONLY %s DISABLE TRIGGER %I', id, tgname),
    format('ALTER TABLE ONLY %s ENABLE %s TRIGGER %I',
        id, CASE tgenabled WHEN 'A' THEN 'ALWAYS' WHEN 'R' THEN 'REPLICA' END, tgname)
FROM pg_trigger, tree
WHERE tgrelid = id AND NOT tgisinternal AND tgenabled <> 'D'

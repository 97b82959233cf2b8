-- The statements that drop and recreate each trigger whose definition names a column. Parameter: the column's name.
SELECT DISTINCT format('DROP TRIGGER %I ON %s', tgname, id),
    format('%3$s; ALTER TABLE %1$s %4$s TRIGGER %2$I; COMMENT ON TRIGGER %2$I ON %1$s IS %5$L',
        id, tgname, pg_get_triggerdef(t.oid),
        CASE tgenabled WHEN 'A' THEN 'ENABLE ALWAYS' WHEN 'R' THEN 'ENABLE REPLICA' WHEN 'D' THEN 'DISABLE' ELSE 'ENABLE' END,
        obj_description(t.oid, 'pg_trigger'))
FROM tree
JOIN pg_attribute a ON a.attrelid = id AND a.attname = ?
JOIN pg_trigger t ON t.tgrelid = id AND t.tgparentid = 0
JOIN pg_depend d ON (d.classid, d.objid) = (t.tableoid, t.oid)
    AND (d.refclassid, d.refobjid, d.refobjsubid) = ('pg_class'::regclass, id, a.attnum)

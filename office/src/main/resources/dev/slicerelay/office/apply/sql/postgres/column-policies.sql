-- The statements that drop and recreate each policy, on any table, that reads a column. Parameter: the column's name.
SELECT DISTINCT format('DROP POLICY %I ON %s', polname, polrelid::regclass),
    format('CREATE POLICY %1$I ON %2$s AS %3$s FOR %4$s TO %5$s %6$s %7$s; COMMENT ON POLICY %1$I ON %2$s IS %8$L',
        polname, polrelid::regclass,
        CASE WHEN polpermissive THEN 'PERMISSIVE' ELSE 'RESTRICTIVE' END,
        CASE polcmd WHEN 'r' THEN 'SELECT' WHEN 'a' THEN 'INSERT' WHEN 'w' THEN 'UPDATE' WHEN 'd' THEN 'DELETE' WHEN '*' THEN 'ALL' END,
        (SELECT string_agg(CASE role_id WHEN 0 THEN 'PUBLIC' ELSE role_id::regrole::text END, ', ') FROM unnest(polroles) role_id),
        'USING (' || pg_get_expr(polqual, polrelid) || ')',
        'WITH CHECK (' || pg_get_expr(polwithcheck, polrelid) || ')',
        obj_description(p.oid, 'pg_policy'))
FROM tree
JOIN pg_attribute a ON a.attrelid = id AND a.attname = ?
JOIN pg_depend d ON (d.refclassid, d.refobjid, d.refobjsubid) = ('pg_class'::regclass, id, a.attnum)
JOIN pg_policy p ON (p.tableoid, p.oid) = (d.classid, d.objid)

-- The statements that drop and recreate each view that depends on a column, directly or not, dependents first.
-- Parameter: the column's name. DROP VIEW fails if any other kind of object depends on one of them.
SELECT format('DROP VIEW %s', name), concat_ws('; ',
    format('CREATE VIEW %s %s AS %s ALTER VIEW %1$s OWNER TO %4$s',
        name, 'WITH (' || array_to_string(v.reloptions, ', ') || ')', pg_get_viewdef(v.oid), v.relowner::regrole),
    -- Default privileges have applied to the new view.
    (SELECT format('REVOKE ALL ON %s FROM PUBLIC, %s', name, string_agg(id::regrole::text, ', '))
        FROM (SELECT grantee FROM pg_default_acl, aclexplode(defaclacl) UNION SELECT v.relowner) grantee(id) WHERE id <> 0),
    (SELECT string_agg(format('GRANT %s %s ON %s TO %s %s', privilege_type, columns, name,
            CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END,
            CASE WHEN is_grantable THEN 'WITH GRANT OPTION' END), '; ')
        FROM (SELECT '', coalesce(v.relacl, acldefault('r', v.relowner))
            UNION ALL SELECT format('(%I)', attname), attacl FROM pg_attribute WHERE attrelid = v.oid) target(columns, acl),
            aclexplode(nullif(acl, '{}'))),
    (SELECT string_agg(statement, '; ') FROM (
        SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE tgrelid = v.oid
        UNION ALL SELECT pg_get_ruledef(oid) FROM pg_rewrite WHERE ev_class = v.oid AND rulename <> '_RETURN'
        UNION ALL SELECT format('ALTER VIEW %s ALTER %I SET DEFAULT %s', name, attname, pg_get_expr(adbin, adrelid))
            FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) WHERE adrelid = v.oid
        UNION ALL SELECT format('COMMENT ON %s %s IS %L', CASE objsubid WHEN 0 THEN 'VIEW' ELSE 'COLUMN' END,
                (pg_identify_object(classoid, objoid, objsubid)).identity, description)
            FROM pg_description WHERE (classoid, objoid) = (v.tableoid, v.oid)) part(statement)))
FROM (
    WITH RECURSIVE dependent (id, column_number, depth) AS (
        SELECT attrelid, attnum::integer, 0 FROM tree JOIN pg_attribute ON attrelid = id AND attname = ?
        UNION
        SELECT ev_class, NULL, depth + 1
        FROM dependent
        JOIN pg_depend ON (refclassid, refobjid) = ('pg_class'::regclass, id)
            AND refobjsubid = coalesce(column_number, refobjsubid)
        JOIN pg_rewrite r ON (r.tableoid, r.oid) = (classid, objid) AND rulename = '_RETURN' AND ev_class <> id
        -- Views can form a cycle.
        WHERE depth < 100
    )
    SELECT id, max(depth) FROM dependent GROUP BY id
) found(id, depth)
JOIN pg_class v ON v.oid = found.id AND v.relkind = 'v' AND v.relpersistence <> 't',
    format('%s.%I', v.relnamespace::regnamespace, v.relname) name
ORDER BY depth DESC

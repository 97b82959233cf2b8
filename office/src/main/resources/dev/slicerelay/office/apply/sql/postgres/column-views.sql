-- The statements that drop and recreate each view or materialized view that depends on a column, directly or not, dependents first.
-- Parameter: the column's name. DROP VIEW fails if any other kind of object depends on one of them.
SELECT format('DROP %s %s', kind, name), concat_ws('; ',
    format('CREATE %1$s %2$s %3$s %4$s AS %5$s %6$s; ALTER %1$s %2$s OWNER TO %7$s',
        kind, name, 'WITH (' || array_to_string(v.reloptions, ', ') || ')',
        (SELECT format('TABLESPACE %I', spcname) FROM pg_tablespace WHERE oid = v.reltablespace),
        rtrim(pg_get_viewdef(v.oid), ';'), CASE v.relkind WHEN 'm' THEN 'WITH NO DATA' END, v.relowner::regrole),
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
        UNION ALL SELECT pg_get_indexdef(indexrelid) FROM pg_index WHERE indrelid = v.oid
        UNION ALL SELECT pg_get_ruledef(oid) FROM pg_rewrite WHERE ev_class = v.oid AND rulename <> '_RETURN'
        UNION ALL SELECT format('ALTER VIEW %s ALTER %I SET DEFAULT %s', name, attname, pg_get_expr(adbin, adrelid))
            FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) WHERE adrelid = v.oid
        UNION ALL SELECT format('COMMENT ON %s %s IS %L', CASE objsubid WHEN 0 THEN kind ELSE 'COLUMN' END,
                (pg_identify_object(classoid, objoid, objsubid)).identity, description)
            FROM pg_description WHERE (classoid, objoid) = (v.tableoid, v.oid)) part(statement)),
    -- REFRESH runs the query as the owner.
    CASE WHEN v.relkind = 'm' AND v.relispopulated THEN format('REFRESH MATERIALIZED VIEW %s', name) END)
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
JOIN pg_class v ON v.oid = found.id AND v.relkind IN ('v', 'm') AND v.relpersistence <> 't',
    format('%s.%I', v.relnamespace::regnamespace, v.relname) name,
    LATERAL (SELECT CASE v.relkind WHEN 'm' THEN 'MATERIALIZED VIEW' ELSE 'VIEW' END) view_kind(kind)
ORDER BY depth DESC

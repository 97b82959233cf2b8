-- The statements that drop a generated column, and add it again with its properties, indexes and grants. Parameter: the column's name.
SELECT format('ALTER TABLE %s DROP COLUMN %I', id, attname),
    concat_ws('; ',
        concat(format('ALTER TABLE %s ADD COLUMN %I ', id, attname), format_type(atttypid, atttypmod),
            ' COLLATE ' || nullif(attcollation, 0)::regcollation, ' GENERATED ALWAYS AS (', pg_get_expr(adbin, adrelid), ')',
            CASE WHEN attgenerated = 's' THEN ' STORED' END, CASE WHEN attnotnull THEN ' NOT NULL' END),
        format('COMMENT ON COLUMN %s.%I IS %L', id, attname, col_description(id, attnum)),
        (SELECT string_agg(DISTINCT coalesce(replace(pg_get_indexdef(i.indexrelid), ' ON ONLY ', ' ON '),
                format('ALTER TABLE %s ADD CONSTRAINT ', id) || quote_ident(conname) || ' ' || pg_get_constraintdef(k.oid)), '; ')
            FROM pg_depend d
            LEFT JOIN pg_index i ON (d.classid, d.objid) = ('pg_class'::regclass, i.indexrelid)
            LEFT JOIN pg_constraint k ON (d.classid, d.objid) = (k.tableoid, k.oid) AND contype IN ('p', 'u', 'x')
            WHERE (d.refclassid, d.refobjid, d.refobjsubid) = ('pg_class'::regclass, id, attnum)),
        (SELECT string_agg(format('GRANT %s (%I) ON %s TO %s%s', privilege_type, attname, id,
                coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC'), CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END), '; ')
            FROM aclexplode(attacl)))
FROM tree
JOIN pg_attribute ON attrelid = id AND attname = ? AND attinhcount = 0
JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)

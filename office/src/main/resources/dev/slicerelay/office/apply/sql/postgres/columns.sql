WITH RECURSIVE equality(type_id, operator) AS (
    -- The equality operators of extension types, and of domains over them.
    SELECT oprleft, format('OPERATOR(%s.=)', oprnamespace::regnamespace)
    FROM pg_operator JOIN pg_type y ON y.oid = oprleft AND y.typnamespace = oprnamespace AND y.typtype = 'b'
    WHERE oprname = '=' AND oprright = oprleft AND oprnamespace <> 'pg_catalog'::regnamespace
    UNION ALL
    SELECT oid, operator FROM pg_type JOIN equality ON typbasetype = type_id WHERE typtype = 'd'
)
SELECT n.nspname, t.relname, a.attname, format_type(a.atttypid, a.atttypmod), format_type(a.atttypid, -1),
       a.attnotnull, a.attgenerated <> '',
       -- A default is constant if it calls no function other than a cast.
       CASE WHEN a.attidentity = '' AND coalesce(d.adbin::text, y.typdefaultbin::text, '') !~ ':funcformat [03]|SQLVALUEFUNCTION|COERCEVIAIO'
           THEN coalesce(pg_get_expr(d.adbin, t.oid), pg_get_expr(y.typdefaultbin, 0), 'NULL') END,
       coalesce((SELECT min(operator) FROM equality WHERE type_id = a.atttypid), '='),
       CASE WHEN a.attidentity = 'a' THEN (
           SELECT objid::regclass::text FROM pg_depend
           WHERE classid = 'pg_class'::regclass AND refclassid = classid AND refobjid = t.oid AND refobjsubid = a.attnum AND deptype = 'i') END,
       a.attcollation IN (SELECT oid FROM pg_collation WHERE NOT collisdeterministic)
FROM pg_class t
JOIN pg_namespace n ON n.oid = t.relnamespace
JOIN pg_attribute a ON a.attrelid = t.oid AND a.attnum > 0 AND NOT a.attisdropped
JOIN pg_type y ON y.oid = a.atttypid
LEFT JOIN pg_attrdef d ON d.adrelid = t.oid AND d.adnum = a.attnum
WHERE t.relkind IN ('r', 'p') AND n.nspname NOT IN ('pg_catalog', 'information_schema')
ORDER BY a.attnum

-- The given tables' columns whose values or array elements have an enum or extension type, directly or through domains.
WITH RECURSIVE resolved(table_id, number, type_id, modifier, is_array) AS (
    SELECT a.attrelid, a.attnum, a.atttypid, a.atttypmod, false
    FROM pg_class c
    JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum > 0 AND a.atttypid >= 16384
    WHERE c.relkind IN ('r', 'p') AND NOT c.relispartition AND c.oid = ANY (?::bigint[]::oid[])
    UNION ALL
    SELECT table_id, number, CASE typtype WHEN 'd' THEN typbasetype ELSE typelem END,
        CASE typtype WHEN 'd' THEN typtypmod ELSE modifier END, is_array OR typtype <> 'd'
    FROM resolved
    JOIN pg_type t ON t.oid = type_id AND (typtype = 'd' OR (typcategory = 'A' AND NOT is_array))
)
SELECT table_id, number, nspname, typname, extname, is_array,
    CASE WHEN modifier < 0 THEN '' ELSE substr(format_type(t.oid, modifier), length(format_type(t.oid, -1)) + 1) END AS modifier,
    ARRAY(SELECT oid::bigint FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder) AS label_ids,
    ARRAY(SELECT enumlabel::text FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder) AS labels
FROM resolved
JOIN pg_type t ON t.oid = type_id
JOIN pg_namespace n ON n.oid = typnamespace
LEFT JOIN pg_depend ON (classid, objid, deptype) = (t.tableoid, t.oid, 'e') AND typtype NOT IN ('d', 'e') AND typcategory <> 'A'
LEFT JOIN pg_extension e ON e.oid = refobjid
WHERE typtype = 'e' OR extname IS NOT NULL

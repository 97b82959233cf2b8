-- The columns of all user tables except partitions, with domains resolved to their base types.
-- Object ids below 16384 belong to the system.
WITH RECURSIVE resolved(table_id, number, type_id, modifier) AS (
    SELECT a.attrelid, a.attnum, a.atttypid, a.atttypmod
    FROM pg_class c
    JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped
    WHERE c.relkind IN ('r', 'p') AND NOT c.relispartition AND c.oid >= 16384
    UNION ALL
    SELECT r.table_id, r.number, t.typbasetype, t.typtypmod
    FROM resolved r
    JOIN pg_type t ON t.oid = r.type_id AND t.typtype = 'd'
)
SELECT r.table_id, r.number, a.attname, r.modifier,
       format_type(t.oid, -1) AS type_name,
       CASE
           -- The reg* types name source objects, which an office database cannot resolve.
           WHEN t.typnamespace = 'pg_catalog'::regnamespace AND t.typtype <> 'c' AND t.typname !~ '^_?(reg|aclitem|pg_node)'
               THEN format_type(t.oid, r.modifier)
           WHEN t.typcategory = 'A' AND t.typdelim = ',' THEN 'text[]'
           ELSE 'text'
       END AS portable_type,
       t.typtype = 'c' AS composite,
       CASE WHEN t.typtype = 'e'
           THEN ARRAY(SELECT enumlabel::text FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder)
           ELSE ARRAY[]::text[]
       END AS enum_labels,
       -- From PostgreSQL 18, attnotnull is also set for a NOT VALID constraint.
       a.attnotnull AND (a.attrelid, a.attnum) NOT IN (
           SELECT conrelid, conkey[1] FROM pg_constraint WHERE contype = 'n' AND NOT convalidated AND conrelid <> 0
       ) AS not_null,
       a.attcollation,
       CASE WHEN a.attgenerated = 'v'
           THEN (SELECT adbin::text FROM pg_attrdef WHERE adrelid = a.attrelid AND adnum = a.attnum)
           ELSE ''
       END AS virtual_expression
FROM resolved r
JOIN pg_type t ON t.oid = r.type_id AND t.typtype <> 'd'
JOIN pg_attribute a ON a.attrelid = r.table_id AND a.attnum = r.number
ORDER BY r.table_id, r.number

-- The statements that drop each unique index on a column under which rows with NULL can collide. Parameter: the column's name.
SELECT DISTINCT CASE WHEN k.oid IS NULL THEN format('DROP INDEX %s', indexrelid::regclass)
    ELSE format('ALTER TABLE %s DROP CONSTRAINT %I', id, conname) END, ''
FROM tree
JOIN pg_attribute a ON a.attrelid = id AND a.attname = ?
JOIN pg_index ON indrelid = id AND (indisunique OR indisexclusion)
JOIN pg_class i ON i.oid = indexrelid AND NOT i.relispartition
LEFT JOIN pg_constraint k ON conindid = indexrelid AND contype IN ('u', 'x')
JOIN pg_depend d ON (d.classid, d.objid) IN ((i.tableoid, i.oid), (k.tableoid, k.oid))
    AND (d.refclassid, d.refobjid, d.refobjsubid) = ('pg_class'::regclass, id, a.attnum)
WHERE indexprs IS NOT NULL OR indpred IS NOT NULL OR pg_get_indexdef(indexrelid) LIKE '% NULLS NOT DISTINCT%'

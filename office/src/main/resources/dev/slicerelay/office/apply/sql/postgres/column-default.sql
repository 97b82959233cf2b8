-- The statements that drop and restore the default or identity of a column. A sequence cannot fill a column that has another type
-- than an integer, so an identity is not restored. Parameter: the column's name.
SELECT format('ALTER TABLE ONLY %s ALTER %I DROP %s', id, attname, CASE attidentity WHEN '' THEN 'DEFAULT' ELSE 'IDENTITY' END),
    format('ALTER TABLE ONLY %s ALTER %I SET DEFAULT %s', id, attname, coalesce(pg_get_expr(adbin, adrelid), 'NULL'))
FROM tree
JOIN pg_attribute ON attrelid = id AND attname = ? AND attgenerated = '' AND (atthasdef OR attidentity <> '')
LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)

-- For each foreign key to a table with an ON DELETE action, a query for the children of the row p. Parameter: the table.
-- A table that this role cannot read is assumed to have one.
SELECT format(CASE WHEN has_table_privilege(k.conrelid, 'SELECT') AND NOT row_security_active(k.conrelid)
        AND has_schema_privilege(k.connamespace, 'USAGE') THEN 'SELECT FROM %s c WHERE %s' ELSE 'SELECT' END,
    k.conrelid::regclass,
    string_agg(format('p.%I OPERATOR(%s.%s) c.%I', pa.attname, o.oprnamespace::regnamespace, o.oprname, ca.attname), ' AND '))
FROM pg_constraint k
CROSS JOIN unnest(k.conkey, k.confkey, k.conpfeqop) pair (child, parent, operator_id)
JOIN pg_attribute ca ON ca.attrelid = k.conrelid AND ca.attnum = pair.child
JOIN pg_attribute pa ON pa.attrelid = k.confrelid AND pa.attnum = pair.parent
JOIN pg_operator o ON o.oid = pair.operator_id
WHERE k.confrelid = ?::regclass AND k.confdeltype <> 'a'
GROUP BY k.oid, k.conrelid, k.connamespace

-- The join condition uses the operator and the collation with which PostgreSQL enforces the foreign key.
SELECT k.conrelid AS child_oid,
       k.confrelid AS parent_oid,
       array_agg(c.attname::text) AS child_column_names,
       string_agg(format('parent.%I%s OPERATOR(%s.%s) child.%I%s%s',
                         p.attname, CASE WHEN l.typtype <> 'p' THEN '::' || format_type(o.oprleft, -1) END,
                         o.oprnamespace::regnamespace, o.oprname,
                         c.attname, CASE WHEN l.typtype <> 'p' THEN '::' || format_type(o.oprright, -1) END,
                         CASE WHEN p.attcollation NOT IN (0, c.attcollation)
                              THEN ' COLLATE ' || p.attcollation::regcollation END),
                  ' AND ') AS join_condition
FROM (:key_query) k
CROSS JOIN unnest(k.conkey, k.confkey, k.conpfeqop) AS pair (child_attnum, parent_attnum, operator_oid)
JOIN pg_attribute c ON c.attrelid = k.conrelid AND c.attnum = pair.child_attnum
JOIN pg_attribute p ON p.attrelid = k.confrelid AND p.attnum = pair.parent_attnum
JOIN pg_operator o ON o.oid = pair.operator_oid
JOIN pg_type l ON l.oid = o.oprleft
WHERE k.contype = 'f'
GROUP BY k.oid, k.conrelid, k.confrelid

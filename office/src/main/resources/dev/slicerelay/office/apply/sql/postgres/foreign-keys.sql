-- One row per column pair.
SELECT cn.nspname, c.relname, k.conname, pn.nspname, p.relname, ca.attname, pa.attname,
       k.condeferrable AND k.confdeltype = 'a', k.condeferrable AND k.confupdtype = 'a', k.condeferrable,
       (SELECT bool_and(tgenabled = 'A' OR tgenabled = 'O' AND current_setting('session_replication_role') <> 'replica')
           FROM pg_trigger WHERE tgconstraint = k.oid) IS TRUE,
       (SELECT format('OPERATOR(%s.%s)', oprnamespace::regnamespace, oprname) FROM pg_operator WHERE oid = k.conpfeqop[pair.position])
FROM pg_constraint k
JOIN pg_class c ON c.oid = k.conrelid
JOIN pg_namespace cn ON cn.oid = c.relnamespace
JOIN pg_class p ON p.oid = k.confrelid
JOIN pg_namespace pn ON pn.oid = p.relnamespace
CROSS JOIN unnest(k.conkey, k.confkey) WITH ORDINALITY pair (child, parent, position)
JOIN pg_attribute ca ON ca.attrelid = c.oid AND ca.attnum = pair.child
JOIN pg_attribute pa ON pa.attrelid = p.oid AND pa.attnum = pair.parent
WHERE k.contype = 'f' AND k.conparentid = 0
ORDER BY pair.position

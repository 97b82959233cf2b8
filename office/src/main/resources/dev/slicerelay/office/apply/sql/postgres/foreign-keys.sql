-- One row per column pair.
SELECT cn.nspname, c.relname, k.conname, pn.nspname, p.relname, ca.attname, pa.attname,
       k.condeferrable AND k.confdeltype = 'a', k.condeferrable AND k.confupdtype = 'a', k.condeferrable,
       (SELECT bool_and(tgenabled = 'A' OR tgenabled = 'O' AND current_setting('session_replication_role') <> 'replica')
           FROM pg_trigger WHERE tgconstraint = k.oid) IS TRUE,
       format('OPERATOR(%s.%s)', o.oprnamespace::regnamespace, o.oprname),
       -- As in the server's own queries, the child's value is cast to the operator's type, and keeps its collation unless the
       -- parent's is nondeterministic.
       concat(
           (SELECT '::' || format_type(oid, -1) FROM pg_type WHERE oid = o.oprright AND oid <> ca.atttypid AND typtype <> 'p'),
           (SELECT format(' COLLATE %s.%I', collnamespace::regnamespace, collname) FROM pg_collation
               WHERE pa.attcollation <> ca.attcollation AND ca.attcollation <> 0
                   AND oid = coalesce((SELECT oid FROM pg_collation WHERE oid = pa.attcollation AND NOT collisdeterministic), ca.attcollation))),
       k.confdeltype NOT IN ('a', 'r'), k.confupdtype NOT IN ('a', 'r')
FROM pg_constraint k
JOIN pg_class c ON c.oid = k.conrelid
JOIN pg_namespace cn ON cn.oid = c.relnamespace
JOIN pg_class p ON p.oid = k.confrelid
JOIN pg_namespace pn ON pn.oid = p.relnamespace
CROSS JOIN unnest(k.conkey, k.confkey) WITH ORDINALITY pair (child, parent, position)
JOIN pg_attribute ca ON ca.attrelid = c.oid AND ca.attnum = pair.child
JOIN pg_attribute pa ON pa.attrelid = p.oid AND pa.attnum = pair.parent
JOIN pg_operator o ON o.oid = k.conpfeqop[pair.position]
WHERE k.contype = 'f' AND k.conparentid = 0
ORDER BY pair.position

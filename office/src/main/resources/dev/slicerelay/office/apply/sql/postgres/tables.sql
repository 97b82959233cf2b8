SELECT n.nspname, t.relname, '',
       EXISTS (SELECT FROM pg_constraint WHERE conrelid = t.oid AND starts_with(conname, '_slicerelay_key')),
       EXISTS (SELECT FROM pg_trigger WHERE tgrelid = ANY (t.oid || ARRAY(SELECT relid::oid FROM pg_partition_tree(t.oid)))
           AND NOT tgisinternal AND tgname !~ '^(.?|RI_ConstraintTrigger_a_.)_slicerelay_'),
       t.relhasrules,
       t.relkind = 'r',
       pn.nspname, p.relname,
       has_schema_privilege(n.oid, 'USAGE') AND has_table_privilege(t.oid, 'SELECT') AND NOT row_security_active(t.oid),
       has_table_privilege(t.oid, 'TRIGGER') AND current_setting('track_counts')::boolean,
       EXISTS (SELECT FROM pg_index WHERE indrelid = ANY (t.oid || ARRAY(SELECT relid::oid FROM pg_partition_tree(t.oid))) AND indisexclusion)
FROM pg_class t
JOIN pg_namespace n ON n.oid = t.relnamespace
LEFT JOIN pg_inherits i ON i.inhrelid = t.oid AND t.relispartition
LEFT JOIN pg_class p ON p.oid = i.inhparent
LEFT JOIN pg_namespace pn ON pn.oid = p.relnamespace
WHERE t.relkind IN ('r', 'p') AND t.relpersistence <> 't' AND n.nspname NOT IN ('pg_catalog', 'information_schema')

SELECT n.nspname, t.relname, '',
       EXISTS (SELECT FROM pg_constraint WHERE conrelid = t.oid AND starts_with(conname, '_slicerelay_key')),
       EXISTS (SELECT FROM pg_trigger WHERE tgrelid = ANY (t.oid || ARRAY(SELECT relid::oid FROM pg_partition_tree(t.oid)))
           AND NOT tgisinternal AND tgname !~ '^.?_slicerelay_'),
       t.relhasrules,
    coalesce((SELECT min(inhrelid::regclass::text) FROM pg_inherits WHERE inhparent = t.oid AND t.relkind = 'r'), '')
FROM pg_class t
JOIN pg_namespace n ON n.oid = t.relnamespace
WHERE t.relkind IN ('r', 'p') AND t.relpersistence <> 't' AND n.nspname NOT IN ('pg_catalog', 'information_schema')

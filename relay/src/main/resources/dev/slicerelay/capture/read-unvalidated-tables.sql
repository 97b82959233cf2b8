SELECT relname FROM pg_constraint JOIN pg_class c ON c.oid = coalesce(pg_partition_root(conrelid)::oid, conrelid)
WHERE contype = 'f' AND NOT convalidated

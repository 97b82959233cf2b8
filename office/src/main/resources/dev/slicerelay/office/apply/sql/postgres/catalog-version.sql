-- A version that changes when a foreign key, primary key or deferrable constraint is added, altered or dropped, a rule,
-- a trigger or an inheritance child is added or dropped, or a replicated table is rewritten or its columns or unique indexes change; and
-- whether any constraint is deferred only on request.
SELECT coalesce(sum(hashoidextended(oid, xmin::text::bigint) >> 16), 0)
        + (SELECT coalesce(sum(coalesce(pg_relation_filenode(tgrelid)::bigint, 0)
                + (SELECT sum(xmin::text::bigint) FROM pg_attribute WHERE attrelid = own.tgrelid AND attnum > 0)
                + (SELECT coalesce(sum(indexrelid::bigint), 0) FROM pg_index
                    WHERE indrelid = own.tgrelid AND indisunique AND indisvalid AND NOT indisprimary
                        AND (SELECT NOT starts_with(relname, '_slicerelay_') FROM pg_class WHERE oid = indexrelid))
                + (SELECT sum(oid::bigint) FROM pg_trigger WHERE tgrelid = own.tgrelid AND NOT tgisinternal
                    AND tgname !~ '^.?_slicerelay_(guard|truncate)$')), 0)
            FROM pg_trigger own WHERE tgname = '_slicerelay_notify')
        + (SELECT coalesce(sum(oid::bigint), 0) FROM pg_rewrite WHERE oid >= 16384 AND ev_type <> '1')
        + (SELECT coalesce(sum(inhrelid::bigint), 0) FROM pg_inherits
            WHERE EXISTS (SELECT FROM pg_trigger WHERE tgrelid = inhparent AND tgname = '_slicerelay_notify' OFFSET 0)),
    bool_or(condeferrable AND NOT condeferred)
FROM pg_constraint
WHERE oid >= 16384 AND (contype IN ('f', 'p') OR condeferrable)
    AND connamespace <> ALL (ARRAY(SELECT oid FROM pg_namespace WHERE oid >= 16384 AND pg_is_other_temp_schema(oid)))

-- A version that changes with the columns, unique indexes, constraints, triggers, rules, partitions and inheritance children of the
-- replicated tables, and with the name, columns and readability of each table at the other end of their foreign keys; whether any
-- constraint is deferred only on request; and whether row security needs a check.
-- Parameters: the namespaces and names of the tables that may still lack _slicerelay_notify.
WITH RECURSIVE replicated(id) AS (
    SELECT tgrelid FROM pg_trigger WHERE tgname = '_slicerelay_notify'
    UNION
    SELECT (SELECT oid FROM pg_class WHERE relname = input.name::name
        AND relnamespace = (SELECT oid FROM pg_namespace WHERE nspname = input.namespace::name))
    FROM unnest(?::text[], ?::text[]) input (namespace, name)
), tree(id) AS (
    SELECT id FROM replicated WHERE id IS NOT NULL
    UNION
    SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = id
)
SELECT (SELECT coalesce(sum(coalesce(pg_relation_filenode(id)::bigint, 0)
            + (SELECT coalesce(sum(xmin::text::bigint), 0) FROM pg_attribute WHERE attrelid = id AND attnum > 0)
            + (SELECT coalesce(sum(indexrelid::bigint), 0) FROM pg_index
                WHERE indrelid = id AND (indisunique OR indisexclusion) AND indisvalid AND NOT indisprimary
                    AND (SELECT NOT starts_with(relname, '_slicerelay_') FROM pg_class WHERE oid = indexrelid))), 0)
        FROM replicated)
    + (SELECT coalesce(sum(id::bigint
            + (SELECT coalesce(sum(oid::bigint), 0) FROM pg_trigger WHERE tgrelid = id AND NOT tgisinternal
                AND tgname !~ '^(.?|RI_ConstraintTrigger_a_.)_slicerelay_(guard|truncate|statement|inserted|delete|update)$')
            + (SELECT coalesce(sum(oid::bigint), 0) FROM pg_rewrite WHERE ev_class = id)), 0)
        FROM tree)
    + (SELECT coalesce(sum((hashoidextended(oid, xmin::text::bigint) >> 16)
            + CASE WHEN contype = 'f' AND conparentid = 0 AND NOT starts_with(conname, '_slicerelay_') THEN (
                SELECT coalesce(sum(hashtextextended(
                    concat(t.oid::regclass, has_schema_privilege(t.relnamespace, 'USAGE'), has_table_privilege(t.oid, 'SELECT'),
                        has_table_privilege(t.oid, 'TRIGGER'), row_security_active(t.oid), current_setting('track_counts'),
                        (SELECT sum(xmin::text::bigint) FROM pg_attribute WHERE attrelid = t.oid AND attnum > 0)),
                    t.oid::bigint) >> 16), 0)
                FROM pg_class t WHERE t.oid IN (conrelid, confrelid)) ELSE 0 END), 0)
        FROM pg_constraint
        WHERE oid >= 16384 AND (contype IN ('f', 'p') OR condeferrable) AND (conrelid IN (TABLE tree) OR confrelid IN (TABLE tree))),
    EXISTS (SELECT FROM pg_constraint
        WHERE oid >= 16384 AND condeferrable AND NOT condeferred AND NOT pg_is_other_temp_schema(connamespace)),
    current_setting('row_security')::boolean OR EXISTS (SELECT FROM replicated WHERE row_security_active(id))

-- The rows and the value bytes of each table, from the statistics of its partitions. It reads no row and locks no table.
-- Parameters: the schemas and the names of the tables; for each replicated column, its table's number from 1, and its name.
WITH RECURSIVE
    listed AS (SELECT * FROM unnest(?::text[], ?::text[]) WITH ORDINALITY AS listed(namespace, name, table_number)),
    replicated AS (SELECT * FROM unnest(?::integer[], ?::text[]) AS replicated(table_number, name)),
    relation AS (
        SELECT listed.table_number, class.oid
        FROM listed
        JOIN pg_namespace namespace ON namespace.nspname = listed.namespace::name
        JOIN pg_class class ON class.relnamespace = namespace.oid AND class.relname = listed.name::name
        UNION ALL
        SELECT relation.table_number, inhrelid FROM relation JOIN pg_inherits ON inhparent = relation.oid),
    leaf AS (
        SELECT relation.table_number,
            greatest(class.reltuples, pg_stat_get_live_tuples(class.oid))::float8 AS row_count,
            -- Each row of a TOAST table is a chunk of at most 2,000 bytes, and only VACUUM counts its pages.
            coalesce(greatest(toast.relpages::float8 * current_setting('block_size')::integer,
                1500 * pg_stat_get_live_tuples(toast.oid)), 0) AS toast_bytes,
            sum(coalesce(
                (SELECT max(avg_width) FROM pg_stats
                 WHERE schemaname = namespace.nspname AND tablename = class.relname AND attname = attribute.attname),
                CASE WHEN attribute.attlen > 0 THEN attribute.attlen ELSE 32 END)) AS row_width
        FROM relation
        JOIN pg_class class ON class.oid = relation.oid AND class.relkind = 'r'
        JOIN pg_namespace namespace ON namespace.oid = class.relnamespace
        JOIN replicated USING (table_number)
        JOIN pg_attribute attribute ON attribute.attrelid = class.oid AND attribute.attname = replicated.name::name
        LEFT JOIN pg_class toast ON toast.oid = class.reltoastrelid
        GROUP BY relation.table_number, class.oid, toast.oid)
SELECT coalesce(sum(row_count), 0)::bigint, coalesce(sum(row_count * row_width + toast_bytes), 0)::bigint
FROM listed
LEFT JOIN leaf USING (table_number)
GROUP BY table_number
ORDER BY table_number

-- The given relations, with their partition trees, their inheritance parents and the tables that they reference, recursively.
-- The catalog functions for partitions would lock them, and would not use the snapshot.
WITH RECURSIVE reached(id) AS (
    SELECT unnest(?::bigint[]::oid[])
    UNION
    SELECT next.id FROM reached, LATERAL (
        SELECT confrelid FROM pg_constraint WHERE conrelid = reached.id AND contype = 'f' AND conparentid = 0
        UNION ALL SELECT inhparent FROM pg_inherits WHERE inhrelid = reached.id
        UNION ALL SELECT inhrelid FROM pg_class JOIN pg_inherits ON inhparent = oid WHERE oid = reached.id AND relkind = 'p'
    ) next(id)
), referencing_column AS MATERIALIZED (
    -- A referenced column outside the primary key has another unique index, which most partitions lack.
    SELECT DISTINCT conrelid AS table_id, unnest(conkey) AS number FROM pg_constraint
    WHERE contype = 'f' AND conrelid = ANY (ARRAY(
        SELECT indrelid FROM pg_index WHERE indrelid = ANY (ARRAY(SELECT id FROM reached)) AND indisunique AND NOT indisprimary))
)
SELECT id FROM reached
-- FollowedKeys withholds a new referencing column only if no table references it in turn.
UNION SELECT conrelid FROM referencing_column, LATERAL (
    SELECT conrelid FROM pg_depend JOIN pg_constraint k ON k.oid = objid
    WHERE refclassid = 'pg_class'::regclass AND refobjid = table_id AND refobjsubid = number AND classid = 'pg_constraint'::regclass
        AND confrelid = table_id AND number = ANY (confkey) AND contype = 'f' AND conparentid = 0 OFFSET 0
) referencing_key
WHERE NOT EXISTS (SELECT FROM pg_index WHERE indrelid = table_id AND indisprimary AND number = ANY (indkey) OFFSET 0)

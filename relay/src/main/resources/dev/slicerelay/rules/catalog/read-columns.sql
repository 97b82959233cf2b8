-- The columns of the given tables except partitions, with domains resolved to their base types.
WITH RECURSIVE root AS MATERIALIZED (
    SELECT oid, relkind FROM pg_class WHERE oid = ANY (?::bigint[]::oid[]) AND relkind IN ('r', 'p') AND NOT relispartition
), resolved(table_id, number, type_id, modifier) AS (
    SELECT a.attrelid, a.attnum, a.atttypid, a.atttypmod
    FROM pg_attribute a
    WHERE a.attrelid = ANY (ARRAY(SELECT oid FROM root)) AND a.attnum > 0 AND NOT a.attisdropped
    UNION ALL
    SELECT r.table_id, r.number, t.typbasetype, t.typtypmod
    FROM resolved r, LATERAL (SELECT * FROM pg_type WHERE oid = r.type_id AND typtype = 'd' OFFSET 0) t
), partition(root_id, id) AS (
    SELECT oid, oid FROM root WHERE relkind = 'p'
    UNION ALL SELECT root_id, inhrelid FROM partition JOIN pg_inherits ON inhparent = id
), partition_value AS MATERIALIZED (
    SELECT DISTINCT ON (root_id, attname) root_id, attname, attmissingval
    FROM partition JOIN pg_attribute ON attrelid = id AND atthasmissing ORDER BY root_id, attname, id
), part(type_id, part_id) AS (
    SELECT DISTINCT type_id, type_id FROM resolved
    UNION
    SELECT type_id, next.id FROM part, LATERAL (SELECT * FROM pg_type WHERE oid = part_id OFFSET 0) t, LATERAL (
        SELECT t.typbasetype UNION ALL SELECT t.typelem
        UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0
        UNION ALL SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid)
    ) next(id)
    WHERE next.id <> 0
), special_type(id, part_name) AS MATERIALIZED (
    -- The types that are or contain each SourceType.Part.
    SELECT type_id, part_name FROM part, LATERAL (SELECT * FROM pg_type WHERE oid = part_id OFFSET 0) t, LATERAL (
        SELECT 'OBJECT_NAME' WHERE typnamespace = 'pg_catalog'::regnamespace AND typname ~ '^(reg|aclitem$)'
        UNION ALL SELECT 'LARGE_OBJECT' WHERE typname = 'lo' AND typbasetype = 'oid'::regtype
        UNION ALL SELECT 'MONEY' WHERE t.oid = 'money'::regtype
    ) special(part_name)
)
SELECT r.table_id, r.number, a.attname, r.modifier,
       format_type(t.oid, -1) AS type_name,
       CASE
           -- SQL_ASCII pads to a number of bytes, so an office would pad the elements further.
           WHEN t.oid = 'bpchar[]'::regtype AND getdatabaseencoding() = 'SQL_ASCII' THEN format_type(t.oid, -1)
           -- The reg* types name source objects, which an office database cannot resolve.
           WHEN t.typnamespace = 'pg_catalog'::regnamespace AND t.typtype <> 'c' AND t.typname !~ '^_?(reg|aclitem|pg_node)'
               THEN format_type(t.oid, r.modifier)
           WHEN t.typcategory = 'A' AND t.typdelim = ',' THEN 'text[]'
           ELSE 'text'
       END AS portable_type,
       t.oid = 'bpchar'::regtype AND r.modifier > 0 AND getdatabaseencoding() = 'SQL_ASCII' AS pads_bytes,
       t.typtype = 'c' AS composite,
    t.typtype = 'b' AND t.typname = 'citext' AS is_citext,
       ARRAY(SELECT DISTINCT part_name FROM special_type WHERE id = a.atttypid) AS parts,
       CASE WHEN t.typtype = 'e'
           THEN ARRAY(SELECT enumlabel::text FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder)
           ELSE ARRAY[]::text[]
       END AS enum_labels,
       -- From PostgreSQL 18, attnotnull is also set for a NOT VALID constraint.
       a.attnotnull AND NOT EXISTS (
           SELECT FROM pg_constraint WHERE conrelid = a.attrelid AND conkey[1] = a.attnum AND contype = 'n' AND NOT convalidated OFFSET 0
       ) AS not_null,
       -- The value that ADD COLUMN gave the existing rows, which a partitioned table stores in its partitions.
       -- The text of other types depends on catalog rows outside the snapshot. So does a label, but its renaming causes a copy.
       CASE WHEN t.typtype = 'e' OR t.typnamespace = 'pg_catalog'::regnamespace AND t.typtype <> 'c' AND t.typname !~ '^_?(reg|aclitem|pg_)'
           THEN array_to_string(coalesce(a.attmissingval, p.attmissingval), '')
       END AS initial_value,
       -- Without a relation, pg_get_expr takes no lock.
       (SELECT pg_get_expr(adbin, 0) FROM pg_attrdef
        WHERE adrelid = a.attrelid AND adnum = a.attnum AND a.attgenerated = ''
            AND (a.atthasmissing OR a.attrelid IN (SELECT partrelid FROM pg_partitioned_table))) AS declared_default,
       -- Each input of a partition key depends internally on its own table.
    (a.attrelid, a.attname) IN (
        SELECT coalesce(pg_partition_root(partrelid)::oid, 0), attname
        FROM pg_partitioned_table
        JOIN pg_depend ON classid = 'pg_class'::regclass AND objid = partrelid AND refobjid = partrelid AND deptype = 'i'
        JOIN pg_attribute ON attrelid = partrelid AND attnum = objsubid
    ) AS is_partition_key,
    a.attcollation
FROM resolved r
CROSS JOIN LATERAL (SELECT * FROM pg_type WHERE oid = r.type_id AND typtype <> 'd' OFFSET 0) t
JOIN pg_attribute a ON a.attrelid = r.table_id AND a.attnum = r.number
LEFT JOIN partition_value p ON p.root_id = r.table_id AND p.attname = a.attname
ORDER BY r.table_id, r.number

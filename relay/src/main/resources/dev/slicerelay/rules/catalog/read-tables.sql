-- Those of the given relations that a rules file could name, with the root of each partition tree.
WITH RECURSIVE tree(id, root_id) AS (
    SELECT oid, oid FROM pg_class WHERE oid = ANY (?::bigint[]::oid[]) AND relkind IN ('r', 'p', 'v', 'm', 'f') AND NOT relispartition
    UNION ALL
    SELECT i.inhrelid, tree.root_id
    FROM tree
    JOIN pg_inherits i ON i.inhparent = tree.id
    JOIN pg_class c ON c.oid = i.inhrelid AND c.relispartition
)
SELECT tree.id, tree.root_id, n.nspname, c.relname,
       c.relkind IN ('v', 'm') AS is_view,
       c.relkind = 'f' AS is_foreign,
       ARRAY(SELECT inhparent::bigint FROM pg_inherits WHERE inhrelid = c.oid AND NOT c.relispartition) AS parent_ids,
       c.relispartition AND c.oid IN (SELECT confrelid FROM pg_constraint WHERE contype = 'f' AND conparentid = 0) AS is_referenced_partition,
       c.relpersistence = 'u' AS unlogged,
       -- Only its own session sees the rows of a temporary child.
       c.relkind = 'r' AND c.oid IN (
           SELECT inhparent FROM pg_inherits JOIN pg_class child ON child.oid = inhrelid AND child.relpersistence <> 't'
       ) AS inherited,
       -- The column conperiod exists from PostgreSQL 18.
       EXISTS (
           SELECT FROM pg_constraint k
           WHERE conrelid = c.oid AND contype = 'f' AND conparentid = 0 AND (to_jsonb(k) ->> 'conperiod')::boolean OFFSET 0
       ) AS temporal_reference,
       -- A partition is read through its root if necessary, so only the creation of its capture trigger needs its owner.
       pg_has_role(c.relowner, 'USAGE') OR c.relispartition AND EXISTS (
           SELECT FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid JOIN pg_namespace pn ON pn.oid = pronamespace
           WHERE tgrelid = c.oid AND tgparentid <> 0 AND tgenabled = 'A' AND pn.nspname = 'slicerelay'
       ) AS owned,
       c.relrowsecurity AND NOT c.relispartition AND row_security_active(c.oid) AS row_security
FROM tree
JOIN pg_class c ON c.oid = tree.id
JOIN pg_namespace n ON n.oid = c.relnamespace
WHERE n.nspname <> 'information_schema' AND n.nspname !~ '^pg_' AND (n.nspname <> 'slicerelay' OR c.relname = 'receipt')
ORDER BY n.nspname, c.relname

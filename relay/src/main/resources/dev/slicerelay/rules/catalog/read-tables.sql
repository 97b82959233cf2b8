-- Those of the given relations, which include their partitions, that a rules file could name, with the root of each partition tree.
-- OFFSET 0 forces index lookups, so that the time does not depend on the rest of the catalog.
WITH RECURSIVE relation AS MATERIALIZED (
    SELECT c.* FROM (SELECT DISTINCT unnest(?::bigint[]::oid[])) input(id), LATERAL (
        SELECT oid, relname, relnamespace, relkind, relispartition, relpersistence, relowner, relrowsecurity FROM pg_class WHERE oid = id OFFSET 0
    ) c
), tree(id, root_id, kind) AS (
    SELECT oid, oid, relkind FROM relation WHERE relkind IN ('r', 'p', 'v', 'm', 'f') AND NOT relispartition
    UNION ALL
    SELECT inhrelid, root_id, (SELECT relkind FROM pg_class WHERE oid = inhrelid)
    FROM tree, LATERAL (SELECT inhrelid FROM pg_inherits WHERE inhparent = id OFFSET 0) child WHERE kind = 'p'
)
SELECT tree.id, tree.root_id, n.nspname, c.relname,
       c.relkind IN ('v', 'm') AS is_view,
       c.relkind = 'f' AS is_foreign,
       ARRAY(SELECT inhparent::bigint FROM pg_inherits WHERE inhrelid = c.oid AND NOT c.relispartition) AS parent_ids,
       c.relispartition AND c.oid IN (SELECT confrelid FROM pg_constraint WHERE contype = 'f' AND conparentid = 0) AS is_referenced_partition,
       c.relpersistence = 'u' AS unlogged,
       -- Only its own session sees the rows of a temporary child.
       c.relkind = 'r' AND NOT c.relispartition AND EXISTS (
           SELECT FROM pg_inherits WHERE inhparent = c.oid AND (SELECT relpersistence <> 't' FROM pg_class WHERE oid = inhrelid) OFFSET 0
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
JOIN relation c ON c.oid = tree.id
JOIN pg_namespace n ON n.oid = c.relnamespace
WHERE n.nspname <> 'information_schema' AND n.nspname !~ '^pg_' AND (n.nspname <> 'slicerelay' OR c.relname = 'receipt')
ORDER BY n.nspname, c.relname

-- The statement that creates or replaces each trigger of PostgresActionGuard that is missing, disabled or made for other tables.
-- Parameters: the namespaces and names of the tables; the events; the tables and names of the keys whose ON UPDATE action may run.
WITH RECURSIVE tree(root_id, id) AS (
    SELECT t.oid, t.oid
    FROM unnest(?::text[], ?::text[]) input (namespace, name)
    JOIN pg_namespace n ON n.nspname = input.namespace::name
    JOIN pg_class t ON t.relnamespace = n.oid AND t.relname = input.name::name
    WHERE t.relkind IN ('r', 'p') AND has_table_privilege(t.oid, 'TRIGGER')
    UNION ALL
    SELECT root_id, inhrelid FROM tree JOIN pg_inherits ON inhparent = id
), child(root_id, event, id) AS (
    SELECT root_id, event, k.conrelid
    FROM tree
    JOIN pg_trigger ON tgrelid = tree.id AND tgisinternal
    JOIN pg_constraint k ON k.oid = tgconstraint AND k.confrelid = tree.id
    JOIN unnest(?::text[]) event ON CASE event WHEN 'delete' THEN k.confdeltype ELSE k.confupdtype END NOT IN ('a', 'r')
    WHERE event = 'delete' OR (k.conrelid, k.conname::text) NOT IN (SELECT * FROM unnest(?::text[]::regclass[]::oid[], ?::text[]))
    UNION
    SELECT root_id, event, inhrelid FROM child JOIN pg_inherits ON inhparent = id
), guard(root_id, event, child_ids) AS (
    SELECT root_id, event, array_agg(id ORDER BY id)::text FROM child GROUP BY root_id, event
)
SELECT format('CREATE OR REPLACE TRIGGER %I AFTER %s ON %s FOR EACH ROW WHEN (current_setting(%L, true) = %L)'
    ' EXECUTE FUNCTION _slicerelay_guard_actions(%L)', name, event, root_id::regclass, 'slicerelay.guarding', 'on', child_ids)
FROM guard, unnest(ARRAY['0', 'z']) sort_key, concat('RI_ConstraintTrigger_a_', sort_key, '_slicerelay_', event) name
WHERE NOT EXISTS (
    SELECT FROM pg_trigger
    WHERE tgrelid = root_id AND tgname = name::name AND tgenabled IN ('O', 'A') AND tgargs = child_ids::bytea || '\x00'::bytea)

-- Stores a catalog state with its first horizon, and starts an epoch if the server has restarted. COMMIT is sent in the
-- same round trip, so a paused client never holds the horizon number.
WITH input AS (
    SELECT ?::bigint[]::oid[] AS roots, ?::text[]::name[] AS vacant_names, ?::text AS state, ?::text AS bindings,
        ?::text AS active_rules, ?::text AS active_bindings, ?::bigint AS pending_definition,
        coalesce((SELECT max(number) + 1 FROM slicerelay.horizon), (SELECT max(first_horizon) FROM slicerelay.epoch), 1) AS number
), user_type AS (
    SELECT DISTINCT t.oid, t.typrelid
    FROM input, unnest(roots) root, slicerelay.list_types(root) id JOIN pg_type t ON t.oid = id
    WHERE t.typnamespace <> 'pg_catalog'::regnamespace
), watched AS (
    SELECT ARRAY(SELECT slicerelay.list_relations(root) FROM input, unnest(roots) root
            UNION SELECT typrelid FROM user_type WHERE typrelid <> 0 ORDER BY 1) AS relations,
        ARRAY(SELECT oid FROM user_type) AS types
), current_epoch AS (
    SELECT id FROM (SELECT * FROM slicerelay.epoch ORDER BY first_horizon DESC LIMIT 1) latest
    WHERE server_started_at = pg_postmaster_start_time()
), new_epoch AS (
    INSERT INTO slicerelay.epoch (first_horizon, origin)
    SELECT number, slicerelay.get_origin() FROM input WHERE NOT EXISTS (TABLE current_epoch)
    RETURNING id
), new_state AS (
    INSERT INTO slicerelay.catalog_state (first_horizon, relations, types, vacant_names, checksum, state)
    SELECT number, relations, types, vacant_names, slicerelay.compute_checksum(relations, types, vacant_names), state
    FROM input, watched
), new_bindings AS (
    UPDATE slicerelay.installation i SET bindings = input.bindings, active_rules = input.active_rules,
        active_bindings = input.active_bindings, pending_definition = input.pending_definition, activated_definition = NULL,
        pending_since = CASE WHEN i.pending_definition = input.pending_definition THEN pending_since ELSE clock_timestamp() END
    FROM input
    WHERE (i.bindings, i.active_rules, i.active_bindings, i.pending_definition, activated_definition)
        IS DISTINCT FROM (input.bindings, input.active_rules, input.active_bindings, input.pending_definition, NULL)
)
INSERT INTO slicerelay.horizon (number, epoch, catalog_state)
SELECT number, (TABLE current_epoch UNION ALL TABLE new_epoch), number FROM input;
COMMIT

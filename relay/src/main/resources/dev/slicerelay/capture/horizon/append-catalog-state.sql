-- Stores a catalog state with its first horizon, and starts an epoch after a restart of the server or an accept-history. The caller
-- sends COMMIT in the same round trip, so a paused client never holds the horizon number.
WITH current_epoch AS (
    SELECT id FROM (SELECT * FROM slicerelay.epoch ORDER BY first_horizon DESC LIMIT 1) latest
    WHERE server_started_at = pg_postmaster_start_time() AND NOT slicerelay.is_superseded(id)
), input AS (
    SELECT ?::text::oid[] AS relations, ?::text::oid[] AS types, ?::bigint AS checksum,
        ?::text[]::name[] AS vacant_names, ?::text AS state, ?::text AS bindings,
        ?::text AS active_rules, ?::text AS active_bindings, ?::bigint AS pending_definition,
        coalesce((SELECT max(number) + 1 FROM slicerelay.horizon), (
            -- The latest epoch has no horizon yet. If it has ended, the next one needs its own number.
            SELECT first_horizon + (NOT EXISTS (TABLE current_epoch))::integer
            FROM slicerelay.epoch ORDER BY first_horizon DESC LIMIT 1), 1) AS number
), new_epoch AS (
    INSERT INTO slicerelay.epoch (id, follows_clock_reset, first_horizon, origin)
    SELECT id, follows_clock_reset, number, slicerelay.get_origin() FROM input, slicerelay.generate_epoch()
    WHERE NOT EXISTS (TABLE current_epoch)
    RETURNING id
), new_state AS (
    INSERT INTO slicerelay.catalog_state (first_horizon, relations, types, vacant_names, checksum, state)
    SELECT number, relations, types, vacant_names, checksum, state FROM input
), new_bindings AS (
    UPDATE slicerelay.installation i SET bindings = input.bindings, active_rules = input.active_rules,
        active_bindings = input.active_bindings, pending_definition = input.pending_definition, activated_definition = NULL,
        pending_since = CASE WHEN i.pending_definition = input.pending_definition THEN pending_since ELSE clock_timestamp() END
    FROM input
    WHERE (i.bindings, i.active_rules, i.active_bindings, i.pending_definition, activated_definition)
        IS DISTINCT FROM (input.bindings, input.active_rules, input.active_bindings, input.pending_definition, NULL)
)
INSERT INTO slicerelay.horizon (number, epoch, catalog_state)
SELECT number, (TABLE current_epoch UNION ALL TABLE new_epoch), number FROM input

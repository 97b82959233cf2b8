-- A new revision leads to a new catalog state, which equal rules also need if another release compiled them differently.
UPDATE slicerelay.installation SET rules = new_rules, bindings = new_bindings, rules_revision = rules_revision + 1,
    restore_seen_at_state = NULL, activated_definition = CASE WHEN is_immediate THEN definition_id ELSE activated_definition END,
    previous_rules = CASE WHEN rules <> new_rules THEN rules ELSE previous_rules END,
    previous_bindings = CASE WHEN rules <> new_rules THEN bindings ELSE previous_bindings END
FROM (VALUES (?, ?, ?::bigint, ?::boolean)) input(new_rules, new_bindings, definition_id, is_immediate)
WHERE (rules, bindings) IS DISTINCT FROM (new_rules, new_bindings) OR restore_seen_at_state IS NOT NULL OR is_immediate
    OR definition_id <> (
        SELECT (state::json ->> 'definitionId')::bigint FROM slicerelay.catalog_state ORDER BY first_horizon DESC LIMIT 1)

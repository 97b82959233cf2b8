UPDATE slicerelay.installation SET rules = new_rules, bindings = new_bindings, rules_revision = rules_revision + 1
FROM (VALUES (?, ?)) input(new_rules, new_bindings)
WHERE (rules, bindings) IS DISTINCT FROM (new_rules, new_bindings)

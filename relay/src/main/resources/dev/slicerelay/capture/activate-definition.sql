UPDATE slicerelay.installation SET activated_definition = pending_definition, rules_revision = rules_revision + 1
WHERE pending_definition = ? AND activated_definition IS NULL

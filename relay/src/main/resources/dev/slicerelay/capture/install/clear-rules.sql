UPDATE slicerelay.installation SET rules = NULL, active_rules = NULL, rules_revision = rules_revision + 1

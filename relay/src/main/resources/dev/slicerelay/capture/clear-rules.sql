UPDATE slicerelay.installation SET rules = NULL, rules_revision = rules_revision + 1

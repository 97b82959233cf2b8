-- Format argument: the version. The new revision leads to a new catalog state.
UPDATE slicerelay.installation SET format_version = %d, rules_revision = rules_revision + 1

-- Parameters: the new bindings, and those that they replace.
UPDATE slicerelay.installation SET bindings = ?, rules_revision = rules_revision + 1 WHERE bindings = ?

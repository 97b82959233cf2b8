-- Returns no row once the definition with the given id has been activated.
SELECT active_rules, active_bindings FROM slicerelay.installation
WHERE active_rules IS NOT NULL AND activated_definition IS DISTINCT FROM ?

-- The removal of a foreign key stays pending while DDL waits for a lock. The script that dropped it is unfinished, and may be a restore.
UPDATE slicerelay.installation SET activated_definition = pending_definition, rules_revision = rules_revision + 1
WHERE pending_definition = ? AND activated_definition IS NULL AND NOT (
    EXISTS (SELECT FROM (SELECT state FROM slicerelay.catalog_state ORDER BY first_horizon DESC LIMIT 1) latest
        WHERE state::json #> '{policy,droppedKeyParentIds,0}' IS NOT NULL)
    AND EXISTS (SELECT FROM pg_locks WHERE locktype = 'relation' AND mode = 'AccessExclusiveLock' AND NOT granted
        AND database = (SELECT oid FROM pg_database WHERE datname = current_database())))

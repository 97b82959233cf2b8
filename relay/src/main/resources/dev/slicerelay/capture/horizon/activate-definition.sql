-- A definition stays pending while RestoreGuard awaits a declaration.
-- The removal of a foreign key also stays pending while that of another key, a trigger or an index waits for a lock. The script is
-- unfinished, and may be a restore.
UPDATE slicerelay.installation SET activated_definition = pending_definition, rules_revision = rules_revision + 1
WHERE pending_definition = ? AND activated_definition IS NULL AND (
    SELECT state::json #> '{removals,awaitedTables,0}' FROM slicerelay.catalog_state ORDER BY first_horizon DESC LIMIT 1) IS NULL AND NOT (
    EXISTS (SELECT FROM (SELECT state FROM slicerelay.catalog_state ORDER BY first_horizon DESC LIMIT 1) latest
        WHERE state::json #> '{policy,droppedKeyParentIds,0}' IS NOT NULL)
    AND EXISTS (SELECT FROM pg_locks JOIN pg_stat_activity a USING (pid)
        WHERE locktype = 'relation' AND mode = 'AccessExclusiveLock' AND NOT granted AND datname = current_database()
            -- Another role's query may be hidden. A table with a foreign key has triggers.
            AND CASE WHEN a.state <> 'disabled' THEN query ~* '\mDROP\s+(CONSTRAINT|TRIGGER|INDEX)\M'
                ELSE (SELECT relhastriggers FROM pg_class WHERE oid = relation) END))

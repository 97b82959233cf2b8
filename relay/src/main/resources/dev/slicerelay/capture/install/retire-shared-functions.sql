-- Renames each trigger function that is attached to an uncaptured table of another role, and creates it again.
-- It does nothing unless this role can give every captured table a new trigger.
DO $$
DECLARE
    table_ids oid[] := ARRAY{table_ids};
    shared record;
BEGIN
    FOR shared IN
        SELECT DISTINCT tgfoid AS id, pg_get_functiondef(tgfoid) AS definition
        FROM slicerelay.own_trigger JOIN pg_trigger t ON t.oid = id JOIN pg_class c ON c.oid = relation
        WHERE operation IS NOT NULL AND NOT pg_has_role(relowner, 'USAGE')
            AND relation NOT IN (SELECT slicerelay.list_relations(root) FROM unnest(table_ids) root)
            AND (SELECT bool_and(pg_has_role(relowner, 'USAGE')) FROM pg_class WHERE oid = ANY (table_ids))
    LOOP
        EXECUTE format('ALTER FUNCTION %s RENAME TO retired_%s', shared.id::regprocedure, shared.id);
        EXECUTE shared.definition;
        PERFORM slicerelay.update_trigger_privileges();
    END LOOP;
END $$

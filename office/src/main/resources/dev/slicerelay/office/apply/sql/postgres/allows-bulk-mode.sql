-- Returns a row if this role may set session_replication_role, and the setting would suppress nothing on the tables that a delivery
-- writes but the checks of foreign keys that the office can make itself. Those are between ordinary tables that it may read, and lead to
-- a replicated one, which it can lock. Local triggers, rules and deferrable unique constraints on those tables prevent it.
WITH RECURSIVE replicated(id) AS (
    SELECT tgrelid FROM pg_trigger WHERE tgname = '_slicerelay_notify'
), written(id) AS (
    TABLE replicated
    UNION
    SELECT oid FROM pg_class WHERE relkind = 'r' AND (relname >= '_slicerelay_' AND relname < '_slicerelay`' OR relname = 'slicerelay_change')
    UNION
    SELECT inhrelid FROM written JOIN pg_inherits ON inhparent = id
)
SELECT 1
WHERE has_parameter_privilege('session_replication_role', 'SET')
    AND NOT EXISTS (SELECT FROM pg_rewrite WHERE ev_class IN (TABLE written))
    AND NOT EXISTS (
        SELECT FROM pg_trigger t LEFT JOIN pg_constraint c ON c.oid = t.tgconstraint
        WHERE t.tgrelid IN (TABLE written) AND t.tgname !~ '^(.?|RI_ConstraintTrigger_a_.)_slicerelay_'
            AND (c.contype = 'f' AND c.convalidated AND (starts_with(c.conname, '_slicerelay') OR (
                SELECT relkind = 'r' AND NOT relispartition AND relpersistence <> 't' AND c.confrelid IN (TABLE replicated) AND c.conrelid NOT IN (TABLE written)
                    AND has_schema_privilege(relnamespace, 'USAGE') AND has_table_privilege(oid, 'SELECT') AND NOT row_security_active(oid)
                FROM pg_class WHERE oid = c.conrelid))) IS NOT TRUE)

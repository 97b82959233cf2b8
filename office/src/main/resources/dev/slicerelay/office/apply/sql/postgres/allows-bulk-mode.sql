-- Returns a row if this role may set session_replication_role, and the setting would affect nothing but the foreign keys
-- that the office process has created. Local triggers, rules, foreign keys and deferrable constraints all prevent it.
SELECT 1
WHERE has_parameter_privilege('session_replication_role', 'SET')
    AND NOT EXISTS (SELECT FROM pg_class WHERE relhasrules AND relkind IN ('r', 'p'))
    AND NOT EXISTS (
        SELECT FROM pg_trigger t LEFT JOIN pg_constraint c ON c.oid = t.tgconstraint
        WHERE t.tgname !~ '^(.?|RI_ConstraintTrigger_a_.)_slicerelay_'
            AND (c.contype = 'f' AND c.convalidated AND starts_with(c.conname, '_slicerelay')) IS NOT TRUE)

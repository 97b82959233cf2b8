-- The statements that disable and enable each trigger and rule of a table, except the guards against foreign key actions.
SELECT format('ALTER TABLE ONLY %s DISABLE %s %I', id, kind, name),
    format('ALTER TABLE ONLY %s ENABLE %s %s %I',
        id, CASE enabled WHEN 'A' THEN 'ALWAYS' WHEN 'R' THEN 'REPLICA' END, kind, name)
FROM tree, LATERAL (
    SELECT 'TRIGGER', tgname, tgenabled FROM pg_trigger WHERE tgrelid = id AND NOT tgisinternal
        AND tgname !~ '^._slicerelay_(delete|update)$'
    UNION ALL SELECT 'RULE', rulename, ev_enabled FROM pg_rewrite WHERE ev_class = id
) object(kind, name, enabled)
WHERE enabled <> 'D'

-- The statements that suspend and restore each constraint that would prevent a reload of a table.
SELECT format('ALTER TABLE %s DROP CONSTRAINT %I', conrelid::regclass, conname),
    format('ALTER TABLE %1$s ADD CONSTRAINT %2$I %3$s; COMMENT ON CONSTRAINT %2$I ON %1$s IS %4$L',
        conrelid::regclass, conname, pg_get_constraintdef(oid), obj_description(oid, 'pg_constraint'))
FROM pg_constraint
WHERE (conrelid IN (TABLE tree) OR confrelid IN (TABLE tree))
    AND conparentid = 0 AND coninhcount = 0 AND (contype = 'f' OR NOT convalidated)
-- COPY FROM does not support row security.
UNION ALL
SELECT format('ALTER TABLE %s NO FORCE ROW LEVEL SECURITY', id), format('ALTER TABLE %s FORCE ROW LEVEL SECURITY', id)
FROM tree JOIN pg_class ON oid = id WHERE relforcerowsecurity

-- Returns a row if DROP TABLE would remove something that the office process did not create, or fail because of it.
SELECT 1
FROM pg_class t, LATERAL (
    SELECT relname FROM pg_index JOIN pg_class ON oid = indexrelid WHERE indrelid = t.oid
    UNION ALL SELECT conname FROM pg_constraint WHERE t.oid IN (conrelid, confrelid) AND contype <> 'n'
    UNION ALL SELECT tgname FROM pg_trigger WHERE tgrelid = t.oid AND NOT tgisinternal
    UNION ALL SELECT 'privileges' WHERE t.relacl IS NOT NULL OR t.relrowsecurity
    UNION ALL SELECT 'column privileges' FROM pg_attribute WHERE attrelid = t.oid AND attacl IS NOT NULL
    UNION ALL SELECT 'comment' FROM pg_description WHERE (classoid, objoid) = (t.tableoid, t.oid)
    UNION ALL SELECT 'inheritance child' FROM pg_inherits WHERE inhparent = t.oid AND t.relkind = 'r'
    -- Views, rules, policies, defaults, statistics, publications and functions.
    UNION ALL SELECT 'dependent' FROM pg_depend WHERE (refclassid, refobjid) = (t.tableoid, t.oid)
        AND classid <> ALL ('{pg_class,pg_constraint,pg_trigger,pg_type}'::regclass[])
    UNION ALL SELECT 'dependent of the row type' FROM pg_type y, pg_depend
        WHERE y.oid = t.reltype AND refclassid = y.tableoid AND refobjid IN (y.oid, y.typarray) AND deptype = 'n'
) object(name)
WHERE t.oid = CAST(? AS regclass) AND name !~ '^(.?|RI_ConstraintTrigger_a_.)_slicerelay_'

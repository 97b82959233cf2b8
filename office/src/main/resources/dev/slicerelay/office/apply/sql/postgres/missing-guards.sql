-- The table's position and the name of each guard trigger to create or replace. Parameters: the tables, and their guard
-- functions. Triggers fire in the order of their names, so a prefix puts the guard after each BEFORE UPDATE row trigger.
SELECT position, guard.name
FROM unnest(?::text[]::regclass[], ?::text[]) WITH ORDINALITY input (relation, function_name, position),
LATERAL (
    SELECT CASE WHEN max(tgname::text) > '_slicerelay_guard' THEN chr(greatest(126, ascii(max(tgname::text)) + 1)) ELSE '' END
        || '_slicerelay_guard'
    FROM pg_trigger
    WHERE tgrelid = ANY (relation || ARRAY(SELECT relid FROM pg_partition_tree(relation)))
        AND tgtype & 19 = 19 AND tgname !~ '^(.?|RI_ConstraintTrigger_a_.)_slicerelay_'
    UNION
    SELECT tgname::text FROM pg_trigger WHERE tgrelid = relation AND tgname ~ '^.?_slicerelay_guard$'
) guard (name)
WHERE NOT EXISTS (
    SELECT FROM pg_trigger
    WHERE tgrelid = relation AND tgname = guard.name AND tgfoid = to_regproc(function_name) AND tgenabled IN ('O', 'A'))

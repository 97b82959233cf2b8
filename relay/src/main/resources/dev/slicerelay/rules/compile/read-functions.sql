-- The functions and procedures that have the given name in any case, or the given object id. A domain counts as its base type.
WITH RECURSIVE candidate AS (
    SELECT p.*, n.nspname FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace, (SELECT lower(?) AS name, ?::bigint::oid AS id) input
    WHERE p.oid = input.id OR input.name IN (lower(nspname || '.' || proname), CASE nspname WHEN 'public' THEN lower(proname) END)
), argument AS (
    SELECT c.oid AS function_id, a.* FROM candidate c,
        unnest(coalesce(proallargtypes, proargtypes::oid[]), proargnames, proargmodes) WITH ORDINALITY a(type_id, name, mode, position)
), result AS (
    SELECT function_id, type_id, name, position FROM argument WHERE mode IN ('o', 'b')
    UNION ALL
    SELECT c.oid, atttypid, attname::text, attnum FROM candidate c JOIN pg_type t ON t.oid = prorettype
    JOIN pg_attribute ON attrelid = t.typrelid AND attnum > 0 AND NOT attisdropped
    WHERE NOT EXISTS (SELECT FROM argument WHERE function_id = c.oid AND mode IN ('o', 'b'))
), base_type(type_id, base_id) AS (
    SELECT type_id, type_id FROM argument
    UNION SELECT type_id, typbasetype FROM base_type JOIN pg_type t ON t.oid = base_id AND typtype = 'd'
), input AS (
    SELECT function_id, coalesce(name, '') AS name, position, format_type(t.oid, -1) AS type_name, t.typtype = 'p' OR mode = 'v' AS is_variable
    FROM argument JOIN base_type USING (type_id) JOIN pg_type t ON t.oid = base_id AND typtype <> 'd'
    WHERE mode IS DISTINCT FROM 'o' AND mode IS DISTINCT FROM 't'
)
SELECT c.oid, nspname, proname, pronargdefaults,
       prokind = 'f' AND NOT proretset AND prorettype NOT IN ('trigger'::regtype, 'event_trigger'::regtype)
           AND (prorettype <> 'record'::regtype OR proallargtypes IS NOT NULL) AS is_plain,
       EXISTS (SELECT FROM input WHERE function_id = c.oid AND is_variable) AS has_variable_input,
       has_function_privilege(c.oid, 'EXECUTE') AS is_executable,
       CASE WHEN prorettype <> 'void'::regtype THEN format_type(prorettype, -1) END AS return_type,
       ARRAY(SELECT name FROM input WHERE function_id = c.oid ORDER BY position) AS input_names,
       ARRAY(SELECT type_name FROM input WHERE function_id = c.oid ORDER BY position) AS input_types,
       ARRAY(SELECT coalesce(name, '') FROM result WHERE function_id = c.oid ORDER BY position) AS result_names,
       ARRAY(SELECT format_type(type_id, -1) FROM result WHERE function_id = c.oid ORDER BY position) AS result_types
FROM candidate c ORDER BY c.oid

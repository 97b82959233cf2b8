-- What follows the referenced columns in the definition of a foreign key, and the statement that restores its comment.
-- Parameters: the referencing table and the key's name.
SELECT substring(pg_get_constraintdef(oid) FROM '^(?:(?:"[^"]*"|[^")])*[)]){2}(.*)$'),
    format('; COMMENT ON CONSTRAINT %I ON %s IS %L', conname, conrelid::regclass, obj_description(oid, 'pg_constraint'))
FROM pg_constraint
WHERE conrelid = CAST(? AS regclass) AND conname = ?

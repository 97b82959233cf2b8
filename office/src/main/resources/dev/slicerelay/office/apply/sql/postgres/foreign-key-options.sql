-- What follows the referenced columns in the definition of a foreign key, and its comment as a literal.
-- Parameters: the referencing table and the key's name.
SELECT substring(pg_get_constraintdef(oid) FROM '^(?:(?:"[^"]*"|[^")])*[)]){2}(.*)$'),
    quote_nullable(obj_description(oid, 'pg_constraint'))
FROM pg_constraint
WHERE conrelid = CAST(? AS regclass) AND conname = ?

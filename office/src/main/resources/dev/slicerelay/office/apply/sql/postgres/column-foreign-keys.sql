-- The statements that drop and restore each foreign key from or to a column. Parameter: the column's name.
SELECT DISTINCT format('ALTER TABLE %s DROP CONSTRAINT %I', conrelid::regclass, conname),
    format('ALTER TABLE %1$s ADD CONSTRAINT %2$I %3$s; COMMENT ON CONSTRAINT %2$I ON %1$s IS %4$L',
        conrelid::regclass, conname, pg_get_constraintdef(k.oid), obj_description(k.oid, 'pg_constraint'))
FROM tree
JOIN pg_attribute ON attrelid = id AND attname = ?
JOIN pg_constraint k ON (conrelid = id AND attnum = ANY (conkey)) OR (confrelid = id AND attnum = ANY (confkey))
WHERE contype = 'f' AND conparentid = 0

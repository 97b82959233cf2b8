-- The statements that drop each CHECK constraint on a column, and restore it as it was. Parameter: the column's name.
SELECT format('ALTER TABLE %s DROP CONSTRAINT %I', id, conname),
    format('ALTER TABLE %1$s ADD CONSTRAINT %2$I %3$s; COMMENT ON CONSTRAINT %2$I ON %1$s IS %4$L',
        id, conname, pg_get_constraintdef(k.oid), obj_description(k.oid, 'pg_constraint'))
FROM tree
JOIN pg_attribute ON attrelid = id AND attname = ?
JOIN pg_constraint k ON conrelid = id AND contype = 'c' AND attnum = ANY (conkey) AND coninhcount = 0

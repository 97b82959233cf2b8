-- Each column of a parent, with its earlier name and the type of the child's column of that name.
-- Parameters: the earlier names by column number; the oids of the child and the parent.
SELECT p.attname, earlier.name, format_type(p.atttypid, p.atttypmod), format_type(c.atttypid, c.atttypmod), p.attnotnull
FROM pg_attribute p
LEFT JOIN jsonb_each_text(?::jsonb) earlier (number, name) ON earlier.number = p.attnum::text
LEFT JOIN pg_attribute c ON c.attrelid = ?::oid AND c.attname = earlier.name::name
WHERE p.attrelid = ?::oid AND p.attnum > 0 AND NOT p.attisdropped
ORDER BY p.attnum

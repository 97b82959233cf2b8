-- Whether one transaction has altered the row types of all given tables since their creation, as a rename does. A restore creates
-- each table under its final name, and alters its row type only to change the owner.
SELECT count(DISTINCT t.xmin::text) = 1 AND NOT bool_or(t.xmin = a.xmin AND t.cmin = a.cmin)
FROM pg_type t JOIN pg_attribute a ON attrelid = typrelid AND attname = 'ctid'
WHERE typrelid = ANY (?::oid[])

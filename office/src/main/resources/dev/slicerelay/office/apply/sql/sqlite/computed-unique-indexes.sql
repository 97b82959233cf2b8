-- The name and definition of each unique index with a predicate or an expression. Parameter: the table.
SELECT i.name, s.sql
FROM pragma_index_list(?1) i JOIN sqlite_schema s ON s.name = i.name AND s.type = 'index'
WHERE i."unique" AND (i.partial OR EXISTS (SELECT 1 FROM pragma_index_xinfo(i.name) WHERE cid = -2))

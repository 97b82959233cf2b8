-- The indexes of a table that depend on a predicate, an expression, a virtual column or a collation. Parameter: the table.
SELECT i.name
FROM pragma_index_list(?1) i, pragma_index_xinfo(i.name) c
WHERE i.partial OR c.cid = -2 OR upper(c.coll) <> 'BINARY' OR c.cid IN (SELECT cid FROM pragma_table_xinfo(?1) WHERE hidden = 2)

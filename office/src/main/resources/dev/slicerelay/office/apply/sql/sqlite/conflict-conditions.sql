-- For each unique index and for a rowid key, a condition that every row meets which conflicts with the row "new". Expressions and
-- predicates are not evaluated, so other rows may meet it too. Parameter: the table.
SELECT group_concat(iif(c.name ISNULL, '1', printf('"%w" = new."%w" COLLATE "%w"', c.name, c.name, c.coll)), ' AND ')
FROM pragma_index_list(?1) i, pragma_index_xinfo(i.name) c
WHERE i."unique" AND c.key
GROUP BY i.name
UNION ALL
SELECT printf('"%w" = new."%w"', name, name)
FROM pragma_table_info(?1)
WHERE pk AND NOT EXISTS (SELECT 1 FROM pragma_index_list(?1) WHERE origin = 'pk')

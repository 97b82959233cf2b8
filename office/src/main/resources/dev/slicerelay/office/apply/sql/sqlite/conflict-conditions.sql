-- For each unique index and for a rowid key, a condition that every row meets which conflicts with the row "new". Expressions and
-- predicates are not evaluated, so other rows may meet it too, unless is_exact. Each condition needs its own SELECT, because SQLite uses
-- no index for an OR that contains COLLATE. Parameter: the table.
SELECT group_concat(iif(c.name ISNULL, '1', printf('"%w" = new."%w" COLLATE "%w"', c.name, c.name, c.coll)), ' AND ') AS condition,
    NOT max(i.partial OR c.name ISNULL) AS is_exact
FROM pragma_index_list(?1) i, pragma_index_xinfo(i.name) c
WHERE i."unique" AND c.key
GROUP BY i.name
UNION ALL
SELECT printf('"%w" = new."%w"', name, name), 1
FROM pragma_table_info(?1)
WHERE pk AND NOT EXISTS (SELECT 1 FROM pragma_index_list(?1) WHERE origin = 'pk')

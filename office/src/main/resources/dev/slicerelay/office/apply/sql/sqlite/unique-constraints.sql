-- For each UNIQUE or PRIMARY KEY constraint of a table, its columns as in SQLite's message, and the condition that a row has the
-- values of the row "new". Parameter: the table.
SELECT group_concat(?1 || '.' || name, ', '), group_concat(printf('"%w" = new."%w" COLLATE "%w"', name, name, coll), ' AND ')
FROM (
    SELECT i.name AS index_name, c.name, c.coll
    FROM pragma_index_list(?1) i, pragma_index_xinfo(i.name) c
    WHERE i.origin <> 'c' AND c.key
    UNION ALL
    SELECT '', name, 'BINARY' FROM pragma_table_info(?1)
    WHERE pk > 0 AND NOT EXISTS (SELECT 1 FROM pragma_index_list(?1) WHERE origin = 'pk'))
GROUP BY index_name

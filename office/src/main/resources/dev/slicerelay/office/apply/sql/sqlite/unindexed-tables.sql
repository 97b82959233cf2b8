-- Virtual tables have no root page.
SELECT t.name FROM sqlite_schema t
WHERE t.type = 'table' AND t.rootpage > 0 AND t.name NOT GLOB 'sqlite_*'
    AND NOT EXISTS (SELECT 1 FROM pragma_index_list(t.name))

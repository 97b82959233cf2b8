SELECT '', t.name, c.name, c.type, c.type, c."notnull", c.hidden > 0
FROM sqlite_schema t, pragma_table_xinfo(t.name) c
WHERE t.type = 'table' AND t.rootpage > 0

SELECT '', name, sql, instr(sql, 'CONSTRAINT "_slicerelay_key') > 0,
       EXISTS (SELECT 1 FROM sqlite_schema g WHERE g.type = 'trigger' AND g.tbl_name = t.name COLLATE NOCASE), 0, ''
FROM sqlite_schema t
WHERE type = 'table' AND rootpage > 0

SELECT '', name, sql, instr(sql, 'CONSTRAINT "_slicerelay_key') > 0,
       name COLLATE NOCASE IN (SELECT tbl_name FROM sqlite_schema WHERE type = 'trigger' AND name NOT GLOB '_slicerelay_*'), 0, '', NULL, NULL, 1, 1, 0
FROM sqlite_schema
WHERE type = 'table' AND rootpage > 0

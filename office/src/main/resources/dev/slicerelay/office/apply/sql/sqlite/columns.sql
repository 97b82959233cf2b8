-- A primary key with no index is the rowid, whose default varies.
SELECT '', t.name, c.name, c.type, c.type, c."notnull", c.hidden > 0,
       CASE WHEN c.pk > 0 AND NOT EXISTS (SELECT 1 FROM pragma_index_list(t.name) WHERE origin = 'pk') THEN NULL
            WHEN c.dflt_value IS NULL THEN 'NULL'
            WHEN c.dflt_value NOT GLOB '*[^0-9.+*/() -]*' OR upper(c.dflt_value) IN ('NULL', 'TRUE', 'FALSE')
                OR c.dflt_value = quote(replace(substr(c.dflt_value, 2, length(c.dflt_value) - 2), '''''', ''''))
                OR upper(c.dflt_value) = quote(unhex(c.dflt_value, 'xX'''))
            THEN c.dflt_value END,
       '=', NULL,
       c.pk > 0 AND EXISTS (SELECT 1 FROM pragma_index_list(t.name) i, pragma_index_xinfo(i.name) x
           WHERE i.origin = 'pk' AND x.cid = c.cid AND upper(x.coll) <> 'BINARY')
FROM sqlite_schema t, pragma_table_xinfo(t.name) c
WHERE t.type = 'table' AND t.rootpage > 0

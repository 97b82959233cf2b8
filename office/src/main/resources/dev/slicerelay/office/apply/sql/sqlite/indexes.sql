-- One row per index column. A rowid primary key has no index, so primary keys come from the column list.
SELECT '', t.name, i.name, coalesce(c.name, ''), i."unique", 0, i.partial, c.seqno AS position
FROM sqlite_schema t, pragma_index_list(t.name) i, pragma_index_info(i.name) c
WHERE t.type = 'table' AND t.rootpage > 0 AND i.origin <> 'pk'
UNION ALL
SELECT '', t.name, '', c.name, 1, 1, 0, c.pk
FROM sqlite_schema t, pragma_table_xinfo(t.name) c
WHERE t.type = 'table' AND t.rootpage > 0 AND c.pk > 0
ORDER BY position

-- The fields of an index that are stored columns or the rowid. Parameters: the index, its table, and a name of the rowid or NULL.
SELECT coalesce(name, ?3) FROM pragma_index_xinfo(?1)
WHERE (cid = -1 AND ?3 NOTNULL) OR cid IN (SELECT cid FROM pragma_table_xinfo(?2) WHERE hidden <> 2)

-- One row per field of the entries of each index of a table, with the rowid or primary key that follows the indexed columns.
SELECT i.name, i.origin = 'pk' AS is_primary, i.partial, i."unique" AND f.key, f.cid, f."desc", upper(f.coll)
FROM pragma_index_list(?) i, pragma_index_xinfo(i.name) f
ORDER BY is_primary DESC, i.seq, f.seqno

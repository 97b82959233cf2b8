-- One row per column pair. PRAGMA defer_foreign_keys defers NO ACTION and RESTRICT, whatever their declaration.
SELECT '', t.name, k.id, '', k."table", k."from",
       coalesce(k."to", (SELECT name FROM pragma_table_info(k."table") WHERE pk = k.seq + 1), ''),
       k.on_delete IN ('NO ACTION', 'RESTRICT'), k.on_update IN ('NO ACTION', 'RESTRICT'), 1, 1, '=', '',
       k.on_delete NOT IN ('NO ACTION', 'RESTRICT'), k.on_update NOT IN ('NO ACTION', 'RESTRICT')
FROM sqlite_schema t, pragma_foreign_key_list(t.name) k
WHERE t.type = 'table' AND t.rootpage > 0
ORDER BY k.seq

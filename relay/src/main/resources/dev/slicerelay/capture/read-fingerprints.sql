-- For each leaf relation of a table: everything that changes when its rows or their layout change without a record.
SELECT c.oid,
    concat_ws(' ', c.relfilenode,
        (SELECT string_agg(version, ',' ORDER BY version) FROM slicerelay.capture_trigger WHERE relation = c.oid),
        (SELECT string_agg(atttypid::text, ',' ORDER BY attnum) FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0),
        -- SET EXPRESSION changes the values of a virtual column without writing a row or a file. It assigns a new oid,
        -- which also reveals an expression that was changed and restored.
        (SELECT string_agg(pg_attrdef.oid::text, ',' ORDER BY adnum)
         FROM pg_attrdef JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum
         WHERE adrelid = c.oid AND attgenerated = 'v')),
    ARRAY(
        SELECT root_column.attnum::integer
        FROM pg_attribute leaf_column
        JOIN pg_attribute root_column ON root_column.attrelid = root AND root_column.attname = leaf_column.attname
        WHERE leaf_column.attrelid = c.oid AND leaf_column.attnum > 0 AND NOT leaf_column.attisdropped
        ORDER BY leaf_column.attnum)
FROM CAST(? AS oid) root, slicerelay.list_relations(root) id
JOIN pg_class c ON c.oid = id AND c.relkind = 'r'

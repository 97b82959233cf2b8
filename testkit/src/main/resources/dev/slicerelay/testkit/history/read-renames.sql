SELECT original.table_name AS old_table, present.table_name AS new_table,
       original.column_name AS old_column, present.column_name AS new_column
FROM fault_test.original_name original
JOIN fault_test.current_name present USING (attrelid, attnum)
WHERE version = :version AND (original.table_name, original.column_name) <> (present.table_name, present.column_name)

-- A name denotes the table or column that has it now, and otherwise the one that had it.
SELECT original.table_name AS old_table, new_table,
       original.column_name AS old_column,
       coalesce((SELECT column_name FROM fault_test.current_name holder
                 WHERE (holder.table_name, holder.column_name) = (new_table, original.column_name)),
                present.column_name) AS new_column
FROM fault_test.original_name original
JOIN fault_test.current_name present USING (attrelid, attnum),
coalesce((SELECT min(table_name) FROM fault_test.current_name holder WHERE holder.table_name = original.table_name),
         present.table_name) new_table
WHERE version = :version AND (original.table_name, original.column_name) <> (present.table_name, present.column_name)

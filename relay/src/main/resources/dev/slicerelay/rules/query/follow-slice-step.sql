-- The rows to which one step leads from the row "found". Format arguments: the indexes of two tables, and their links.
(SELECT %2$d, next_relation, next_row_id FROM %3$s link(relation, row_id, next_relation, next_row_id)
 WHERE found.table_index = %1$d AND link.row_id = found.row_id AND link.relation = found.relation
 OFFSET 0)

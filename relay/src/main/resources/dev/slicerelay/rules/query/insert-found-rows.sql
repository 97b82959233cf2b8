-- Format arguments: the index of a table, its row id table and the row count of that.
added_%1$d AS (
    INSERT INTO %2$s SELECT %3$d, * FROM (
        SELECT relation, row_id FROM found WHERE table_index = %1$d EXCEPT SELECT relation, row_id FROM %2$s) unknown
    RETURNING 1)

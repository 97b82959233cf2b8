-- Returns a condition that is true for the rows in which a virtual column fails, or no row if there is none.
-- Format argument: the FROM clause of the rows. Parameter: the column's name.
SELECT '(member.tableoid::text || member.ctid::text) = ANY (' || quote_literal(array_agg(relation::text || row_id::text)) || ')'
FROM (SELECT member.tableoid AS relation, array_agg(member.ctid) AS row_ids FROM %s GROUP BY 1) members,
    unnest({schema}.find_failing_rows(relation, ?, row_ids)) row_id
HAVING count(*) > 0

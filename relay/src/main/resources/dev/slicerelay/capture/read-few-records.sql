-- Format argument: the query of the records. Parameters: those of that query, and the limits in bytes and in rows.
WITH record AS (
%s
), limited AS (
    SELECT *, sum(coalesce(octet_length(old_row), 0) + coalesce(octet_length(new_row), 0))
        OVER (ROWS UNBOUNDED PRECEDING) <= ? AS fits
    FROM record LIMIT ?
)
SELECT fits, index, xid, relation, CASE WHEN fits THEN old_row END, CASE WHEN fits THEN new_row END FROM limited

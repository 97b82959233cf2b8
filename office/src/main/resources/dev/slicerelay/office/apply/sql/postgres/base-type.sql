-- A type, followed by the base type of each domain and the element type of each array. Parameter: the type's name.
WITH RECURSIVE chain (id, depth) AS (
    SELECT CAST(? AS regtype)::oid, 0
    UNION ALL
    SELECT CASE typtype WHEN 'd' THEN typbasetype ELSE typelem END, depth + 1
    FROM chain JOIN pg_type ON oid = id
    WHERE typtype = 'd' OR typcategory = 'A'
)
SELECT format_type(id, -1) FROM chain ORDER BY depth

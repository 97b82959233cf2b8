-- Random pages of a table and of its partitions. Parameters: the percentage of pages to choose from, and the number of pages.
SELECT tableoid::bigint, (ctid::text::point)[0]::bigint AS page
FROM %s TABLESAMPLE SYSTEM (?::real) REPEATABLE (0)
GROUP BY 1, 2
ORDER BY md5(min(ctid)::text)
LIMIT ?

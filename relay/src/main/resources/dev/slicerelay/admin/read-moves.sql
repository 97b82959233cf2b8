-- Parameters: a horizon or NULL for all, and the number of moves. Half of them are the largest of the last day, and the rest the latest.
WITH input(horizon, move_count) AS (VALUES (?::bigint, ?::bigint)), largest AS (
    SELECT horizon FROM slicerelay.move WHERE created_micros > (SELECT max(created_micros) FROM slicerelay.move) - 86400000000
    ORDER BY row_count DESC, horizon DESC LIMIT (SELECT move_count / 2 FROM input)
)
SELECT report FROM (
    SELECT horizon, report FROM slicerelay.move WHERE horizon = coalesce((SELECT horizon FROM input), horizon)
    ORDER BY horizon IN (TABLE largest) DESC, horizon DESC LIMIT (SELECT move_count FROM input)
) listed ORDER BY horizon DESC

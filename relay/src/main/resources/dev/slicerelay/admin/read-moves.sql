-- Parameters: a horizon or NULL for all, and the number of moves.
SELECT report FROM slicerelay.move WHERE horizon = coalesce(?::bigint, horizon) ORDER BY horizon DESC LIMIT ?::bigint

-- Whether any relay has saved the latest command, and whether all running ones have.
SELECT bool_or(is_saved) IS TRUE, bool_and(is_saved) FILTER (WHERE up) IS NOT FALSE
FROM (SELECT up, saved_pause_revision >= (SELECT max(version) FROM {entries} entry WHERE kind = 'pause') AS is_saved FROM relay
    -- An edge, whose name has an @, saves nothing.
    WHERE relay NOT LIKE '%@%') relays

-- Each rotation leaves some writers with a lock on the previous segment. Another role's transaction hides its start, but began before that.
SELECT CASE WHEN pid IS NULL THEN 'A prepared transaction'
    ELSE format('The transaction of process %s (role %s, application "%s")', pid, role_name, application_name) END
FROM slicerelay.list_segment_locks()
WHERE coalesce(started_at, (SELECT rotated_at FROM slicerelay.journal_state)) < now() - interval '3 seconds'
ORDER BY started_at, pid LIMIT 5

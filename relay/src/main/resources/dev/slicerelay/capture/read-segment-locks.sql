SELECT CASE WHEN pid IS NULL THEN 'A prepared transaction'
    ELSE format('The transaction of process %s (role %s, application "%s")', pid, role_name, application_name) END
FROM slicerelay.list_segment_locks() ORDER BY started_at, pid LIMIT 5

SELECT EXISTS (
    SELECT FROM slicerelay.installation, (SELECT created_at FROM slicerelay.horizon ORDER BY number DESC LIMIT 1) latest
    WHERE history_accepted_at > latest.created_at IS NOT TRUE)

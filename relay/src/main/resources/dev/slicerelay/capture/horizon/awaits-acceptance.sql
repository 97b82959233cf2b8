SELECT EXISTS (
    SELECT FROM (SELECT epoch FROM slicerelay.horizon ORDER BY number DESC LIMIT 1) latest WHERE NOT slicerelay.is_superseded(epoch))

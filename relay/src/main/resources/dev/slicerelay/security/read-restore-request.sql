SELECT restore_request FROM slicerelay.security WHERE restore_request IS NOT NULL

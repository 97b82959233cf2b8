SELECT EXISTS (SELECT FROM slicerelay.security WHERE restore_pending)

SELECT revision, pg_is_in_recovery() FROM slicerelay.security

SELECT revision FROM slicerelay.security

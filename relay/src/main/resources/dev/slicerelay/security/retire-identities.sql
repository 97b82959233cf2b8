DELETE FROM slicerelay.tls_identity WHERE generation < (SELECT max(generation) FROM slicerelay.tls_identity)

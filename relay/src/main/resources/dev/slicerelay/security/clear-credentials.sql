DELETE FROM slicerelay.credential;
DELETE FROM slicerelay.tls_identity;
DELETE FROM slicerelay.revocation;
DELETE FROM slicerelay.security

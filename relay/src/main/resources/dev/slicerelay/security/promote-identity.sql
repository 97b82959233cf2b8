-- Makes a stored certificate the current one.
UPDATE slicerelay.tls_identity SET generation = (SELECT max(generation) + 1 FROM slicerelay.tls_identity)
WHERE certificate = ?

INSERT INTO slicerelay.tls_identity (certificate, private_key) VALUES (?, ?)

INSERT INTO slicerelay.tls_identity (generation, certificate, private_key)
VALUES (1, ?, ?) ON CONFLICT DO NOTHING

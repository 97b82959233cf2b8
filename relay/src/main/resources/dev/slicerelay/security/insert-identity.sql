INSERT INTO slicerelay.tls_identity (generation, certificate, private_key)
SELECT coalesce(max(generation), 0) + 1, ?, ? FROM slicerelay.tls_identity

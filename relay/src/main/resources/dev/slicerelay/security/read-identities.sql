SELECT certificate, private_key FROM slicerelay.tls_identity ORDER BY generation

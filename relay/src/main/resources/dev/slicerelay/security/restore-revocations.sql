INSERT INTO slicerelay.revocation (id, office_id)
SELECT * FROM unnest(?::text[], ?::text[]) EXCEPT SELECT id, office_id FROM slicerelay.revocation;
DELETE FROM slicerelay.credential WHERE uid::text IN (SELECT id FROM slicerelay.revocation);
DELETE FROM slicerelay.tls_identity WHERE encode(sha256(certificate), 'hex') IN (SELECT id FROM slicerelay.revocation)

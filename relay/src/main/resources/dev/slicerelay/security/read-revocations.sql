SELECT id, office_id FROM slicerelay.revocation

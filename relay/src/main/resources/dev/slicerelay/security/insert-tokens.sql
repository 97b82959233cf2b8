INSERT INTO slicerelay.credential (fingerprint, office_id, secret_hash, first_horizon, observed_horizon)
SELECT ?, token.*, horizon, horizon FROM slicerelay.find_present_horizon() horizon, unnest(?::text[], ?::text[]) token

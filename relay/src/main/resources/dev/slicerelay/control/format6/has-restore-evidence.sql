-- Whether a relay of release 0.3.0 has attributed a dropped foreign key to a restore.
SELECT EXISTS (SELECT FROM slicerelay.installation WHERE restore_seen_at_state = (SELECT max(first_horizon) FROM slicerelay.catalog_state))

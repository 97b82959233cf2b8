SELECT origin <> slicerelay.get_origin() FROM slicerelay.epoch ORDER BY first_horizon DESC LIMIT 1

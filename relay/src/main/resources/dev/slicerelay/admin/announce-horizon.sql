-- A read-only role may run this, so it takes no number beyond the latest horizon.
INSERT INTO slicerelay.awaited_horizon (number) SELECT least(?::bigint, max(number)) FROM slicerelay.horizon
ON CONFLICT (singleton) DO UPDATE SET number = greatest(awaited_horizon.number, excluded.number) RETURNING number

SELECT slicerelay.to_micros(now()),
    (SELECT number FROM slicerelay.awaited_horizon),
    (SELECT greatest(0, extract(epoch FROM now() - created_at) * 1000)::bigint
        FROM slicerelay.horizon WHERE number > nullif(?, 0) ORDER BY number LIMIT 1)

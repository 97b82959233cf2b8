SELECT greatest(0, extract(epoch FROM clock_timestamp() - pending_since) * 1000)::bigint, reader, prepared, progress
FROM slicerelay.pending_definition LEFT JOIN slicerelay.live_preparation ON definition = id
ORDER BY reader

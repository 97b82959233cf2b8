SELECT greatest(0, extract(epoch FROM clock_timestamp() - pending_since) * 1000)::bigint, reader, prepared, progress, ARRAY(
    SELECT json_array_elements_text(state::json #> '{removals,awaitedTables}')
    FROM (SELECT state FROM slicerelay.catalog_state ORDER BY first_horizon DESC LIMIT 1) latest)
FROM slicerelay.pending_definition LEFT JOIN slicerelay.live_preparation ON definition = id
ORDER BY reader

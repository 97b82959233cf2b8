-- Stores a relay's report, and returns whether all other live relays have prepared the definition.
WITH report AS (
    INSERT INTO slicerelay.preparation VALUES (?, ?, ?, ?, clock_timestamp())
    ON CONFLICT (reader) DO UPDATE SET (definition, prepared, progress, reported_at)
        = (excluded.definition, excluded.prepared, excluded.progress, excluded.reported_at)
    RETURNING reader, definition
)
SELECT EXISTS (SELECT FROM slicerelay.pending_definition WHERE id = report.definition AND announced)
    AND NOT EXISTS (
        SELECT FROM slicerelay.live_preparation peer
        WHERE peer.reader <> report.reader AND peer.definition = report.definition AND NOT peer.prepared)
FROM report

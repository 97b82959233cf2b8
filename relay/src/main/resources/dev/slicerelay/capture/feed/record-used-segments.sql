WITH used AS MATERIALIZED (
    SELECT segment FROM generate_series(0, 3) segment WHERE NOT slicerelay.is_segment_empty(segment)
), emptied AS (
    DELETE FROM slicerelay.used_segment WHERE segment NOT IN (TABLE used)
)
INSERT INTO slicerelay.used_segment (segment) TABLE used ON CONFLICT DO NOTHING

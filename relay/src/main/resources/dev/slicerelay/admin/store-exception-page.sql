WITH page(office_id, relay, list_id, page_index, is_last, parts, schema_hash, table_ids) AS (
    VALUES (?, ?, ?::uuid, ?::integer, ?::boolean, ?::text[], ?::bigint, ?::text)
), described AS (
    INSERT INTO slicerelay.exception_schema SELECT schema_hash, table_ids FROM page WHERE table_ids IS NOT NULL
    ON CONFLICT (schema_hash) DO NOTHING
), obsolete AS (
    DELETE FROM slicerelay.exception_page stored USING page
    WHERE (stored.office_id, stored.relay) = (page.office_id, page.relay) AND stored.list_id <> page.list_id
        AND (page.is_last OR page.page_index = 0 AND stored.list_id NOT IN (
            SELECT p.list_id FROM slicerelay.exception_page p JOIN page USING (office_id, relay) WHERE p.is_last))
)
INSERT INTO slicerelay.exception_page
SELECT office_id, relay, list_id, page_index + number - 1, is_last AND number = cardinality(parts), entries, schema_hash
FROM page, unnest(parts) WITH ORDINALITY part(entries, number)
ON CONFLICT DO NOTHING

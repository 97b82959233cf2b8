WITH page(office_id, relay, list_id, page_index, is_last, entries) AS (VALUES (?, ?, ?::uuid, ?::integer, ?::boolean, ?)),
obsolete AS (
    DELETE FROM slicerelay.exception_page stored USING page
    WHERE (stored.office_id, stored.relay) = (page.office_id, page.relay) AND stored.list_id <> page.list_id
        AND (page.is_last OR page.page_index = 0 AND stored.list_id NOT IN (
            SELECT p.list_id FROM slicerelay.exception_page p JOIN page USING (office_id, relay) WHERE p.is_last))
)
INSERT INTO slicerelay.exception_page TABLE page ON CONFLICT DO NOTHING

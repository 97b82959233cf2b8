-- Removes what retired relays published about offices that have since connected elsewhere.
WITH superseded AS (
    DELETE FROM slicerelay.office_state o USING slicerelay.relay_state r
    WHERE r.relay = o.relay AND r.updated_at < now() - interval '1 day' AND EXISTS (
        SELECT FROM slicerelay.office_state newer 
        WHERE newer.office_id = o.office_id AND newer.connected_at > o.connected_at AND newer.updated_at >= o.updated_at)
    RETURNING o.office_id, o.relay
), pages AS (
    DELETE FROM slicerelay.exception_page WHERE (office_id, relay) IN (TABLE superseded)
), schemas AS (
    DELETE FROM slicerelay.exception_schema s
    WHERE NOT EXISTS (SELECT FROM slicerelay.exception_page p WHERE p.schema_hash = s.schema_hash)
)
DELETE FROM slicerelay.relay_state
WHERE updated_at < now() - interval '1 day' AND relay NOT IN (SELECT relay FROM slicerelay.office_state)

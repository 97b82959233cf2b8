-- Keeps about 100 deliveries of each device.
WITH input(office_id, to_horizon, from_horizon, report) AS (
    SELECT * FROM unnest(?::text[], ?::bigint[], ?::bigint[], ?::text[])
), excess AS (
    DELETE FROM slicerelay.large_delivery WHERE ctid = ANY (ARRAY(
        SELECT older.ctid FROM (SELECT DISTINCT office_id FROM input) device, LATERAL (
            SELECT ctid FROM slicerelay.large_delivery WHERE office_id = device.office_id ORDER BY to_horizon DESC OFFSET 100) older))
)
INSERT INTO slicerelay.large_delivery (office_id, to_horizon, from_horizon, report, relay)
SELECT *, ? FROM input ORDER BY office_id, to_horizon ON CONFLICT DO NOTHING

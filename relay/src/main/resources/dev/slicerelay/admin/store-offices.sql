INSERT INTO slicerelay.office_state (relay, office_id, report, connected, interrupted, silent, connected_at, updated_at)
SELECT ?, office_id, report, connected, interrupted, silent,
    to_timestamp(connected_micros / 1e6), to_timestamp(updated_micros / 1e6)
FROM unnest(?::text[], ?::text[], ?::boolean[], ?::boolean[], ?::boolean[], ?::bigint[], ?::bigint[])
    AS input(office_id, report, connected, interrupted, silent, connected_micros, updated_micros)
ON CONFLICT (office_id, relay) DO UPDATE SET (report, connected, interrupted, silent, connected_at, updated_at)
    = (excluded.report, excluded.connected, excluded.interrupted, excluded.silent, excluded.connected_at, excluded.updated_at)

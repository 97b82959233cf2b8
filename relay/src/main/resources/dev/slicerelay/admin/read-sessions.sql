-- office_id is the key of a device (DeviceId). A condition may follow.
SELECT office_id, relay, report, connected, interrupted, established_count,
    slicerelay.to_micros(now()) AS now_micros, slicerelay.to_micros(connected_at) AS connected_micros,
    greatest(0, extract(epoch FROM now() - seen_at) * 1000)::bigint AS age_millis,
    greatest(0, extract(epoch FROM now() - updated_at) * 1000)::bigint AS report_age_millis,
    greatest(0, extract(epoch FROM now() - tracked_at) * 1000)::bigint AS untracked_millis
FROM office

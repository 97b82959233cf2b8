-- Parameters: an edge, and the offices of its scope. The expression removes the device from a key (DeviceId).
UPDATE slicerelay.office_state SET connected = false, interrupted = true, updated_at = now()
WHERE relay = ? AND connected AND regexp_replace(office_id, '\x1f[^\x1f]*$', '') NOT IN (SELECT unnest(?::text[]))

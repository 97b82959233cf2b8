-- Ends the sessions that an earlier process or connection of this relay left open.
UPDATE slicerelay.office_state o SET connected = false, interrupted = true, updated_at = greatest(o.updated_at, r.updated_at)
FROM slicerelay.relay_state r WHERE r.relay = ? AND o.relay = r.relay AND o.connected

-- The time only informs operators, so this neither changes the revision nor waits for a lock or a standby.
UPDATE slicerelay.credential SET last_connected_at = now()
FROM set_config('synchronous_commit', 'off', true)
WHERE uid = ANY (ARRAY(SELECT uid FROM slicerelay.credential WHERE uid = ANY (?::uuid[]) FOR UPDATE SKIP LOCKED))

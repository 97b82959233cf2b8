-- The time only informs operators, so this neither appends a batch nor waits for a lock or a standby.
UPDATE slicerelay.control_entry SET used_at = now()
FROM set_config('synchronous_commit', 'off', true)
WHERE key = ANY (ARRAY(SELECT key FROM slicerelay.control_entry WHERE key = ANY (?::text[]) FOR UPDATE SKIP LOCKED))

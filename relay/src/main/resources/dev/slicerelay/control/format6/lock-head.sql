-- Serializes the writers of credentials. The timeout releases the lock of a paused client.
SET LOCAL idle_in_transaction_session_timeout = '10s';
SELECT FROM slicerelay.security FOR UPDATE

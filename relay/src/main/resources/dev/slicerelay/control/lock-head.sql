-- Serializes the writers of the log. The timeout releases the lock of a paused client.
SET LOCAL idle_in_transaction_session_timeout = '10s';
SELECT FROM slicerelay.control_head FOR UPDATE

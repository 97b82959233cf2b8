-- One row for each transaction of another session that wrote a replicated table. NOTIFY would prevent PREPARE TRANSACTION.
-- A crash empties the table, and the office requests an audit after every reconnect. No publication includes it.
CREATE UNLOGGED TABLE IF NOT EXISTS _slicerelay_local_write ();

-- The trigger runs as the office's role, so a writer needs no privilege on the table. The setting disables the
-- trigger for the rest of the transaction.
DO $do$
BEGIN
    EXECUTE format(
        'CREATE OR REPLACE FUNCTION _slicerelay_notify() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS %L',
        format('BEGIN INSERT INTO %I._slicerelay_local_write DEFAULT VALUES;'
            ' PERFORM pg_catalog.set_config(''slicerelay.applying'', ''on'', true); RETURN NULL; END', current_schema));
END
$do$;

REVOKE EXECUTE ON FUNCTION _slicerelay_notify() FROM PUBLIC

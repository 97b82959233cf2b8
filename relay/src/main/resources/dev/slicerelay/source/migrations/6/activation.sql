-- The rules and bindings of the latest horizon's active definition. The columns rules and bindings are those of the last init.
-- activated_definition is set from the decision to activate a definition until its first horizon.
ALTER TABLE slicerelay.installation ADD COLUMN IF NOT EXISTS active_rules text, ADD COLUMN IF NOT EXISTS active_bindings text,
    ADD COLUMN IF NOT EXISTS activated_definition bigint, ADD COLUMN IF NOT EXISTS pending_definition bigint,
    ADD COLUMN IF NOT EXISTS pending_since timestamptz;

-- The latest catalog state at a time when a restore seemed to have dropped a followed foreign key.
ALTER TABLE slicerelay.installation ADD COLUMN IF NOT EXISTS restore_seen_at_state bigint,
    ADD COLUMN IF NOT EXISTS restore_pid integer, ADD COLUMN IF NOT EXISTS restore_relation oid;

-- Each relay's last report on a pending definition.
CREATE TABLE IF NOT EXISTS slicerelay.preparation (
    reader text PRIMARY KEY,
    definition bigint NOT NULL,
    prepared boolean NOT NULL,
    progress text NOT NULL,
    reported_at timestamptz NOT NULL
);

-- Once a definition is announced, every relay that is current has had the time to report on it.
CREATE OR REPLACE VIEW slicerelay.pending_definition AS
    SELECT pending_definition AS id, pending_since,
        clock_timestamp() NOT BETWEEN pending_since AND pending_since + interval '1 second' AS announced
    FROM slicerelay.installation WHERE pending_definition IS NOT NULL;

-- A relay that is killed, paused or cut off drops out of this view.
CREATE OR REPLACE VIEW slicerelay.live_preparation AS
    SELECT * FROM slicerelay.preparation WHERE clock_timestamp() BETWEEN reported_at AND reported_at + interval '5 seconds';

-- The views and triggers use no syntax that is newer than SQLite 3.25, because every connection must parse them.
CREATE VIEW IF NOT EXISTS _slicerelay_outbox_parsed AS
SELECT e.sequence, o.key AS operation_index, target.value AS table_name, target.key AS kind,
    e.write_id, e.nonce, e.names_id, e.lost_micros, o.value AS operation
FROM slicerelay_outbox_entry e
CROSS JOIN json_each(CASE WHEN length(e.operations) <= {max_bytes} AND json_valid(e.operations) THEN e.operations END) o
CROSS JOIN json_each(CASE WHEN o.type = 'object' AND typeof(o.key) = 'integer' THEN o.value END) target
WHERE target.key IN ('insert', 'update', 'delete') AND target.type = 'text';

-- A malformed operation may name several tables.
CREATE TRIGGER IF NOT EXISTS _slicerelay_outbox_parse AFTER INSERT ON slicerelay_outbox_entry
BEGIN
    INSERT INTO slicerelay_outbox_operation SELECT * FROM _slicerelay_outbox_parsed WHERE sequence = NEW.sequence GROUP BY operation_index;
END;

CREATE TRIGGER IF NOT EXISTS _slicerelay_outbox_insert INSTEAD OF INSERT ON slicerelay_outbox
BEGIN
    SELECT RAISE(ABORT, 'slicerelay_outbox: operations must not be NULL') WHERE NEW.operations IS NULL;
    SELECT RAISE(ABORT, 'slicerelay_outbox: an insert may set only write_id and operations')
    WHERE coalesce(NEW.state, NEW.reason, NEW.result, NEW.sequence, NEW.created_at) IS NOT NULL;
    SELECT RAISE(ABORT, 'slicerelay_outbox: write_id must have 1 to {max_id_length} characters')
    WHERE length(CAST(NEW.write_id AS TEXT)) NOT BETWEEN 1 AND {max_id_length} OR instr(CAST(NEW.write_id AS TEXT), char(0)) > 0;
    -- INSERT OR REPLACE would otherwise delete the earlier write.
    SELECT RAISE(ABORT, 'slicerelay_outbox: this write_id already has other operations') FROM slicerelay_outbox_entry
    WHERE write_id = CAST(NEW.write_id AS TEXT) AND operations <> CAST(NEW.operations AS TEXT);
    INSERT INTO slicerelay_outbox_entry (write_id, nonce, epoch, horizon, created_micros, names_id, operations)
    SELECT coalesce(CAST(NEW.write_id AS TEXT), {random_id}), random(), s.epoch, s.horizon, s.created_micros,
        coalesce((SELECT names_id FROM slicerelay_outbox_schema WHERE is_current), 0), CAST(NEW.operations AS TEXT)
    FROM _slicerelay_state s;
END

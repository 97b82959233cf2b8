-- The views and triggers use no syntax that is newer than SQLite 3.25, because every connection must parse them.
CREATE VIEW IF NOT EXISTS _slicerelay_outbox_operation AS
SELECT sequence, write_id, names_id, operation_index, operation,
    CASE 'text' WHEN json_type(operation, '$.insert') THEN 'insert' WHEN json_type(operation, '$.update') THEN 'update'
        WHEN json_type(operation, '$.delete') THEN 'delete' END AS kind,
    coalesce(json_extract(operation, '$.insert'), json_extract(operation, '$.update'), json_extract(operation, '$.delete')) AS table_name
FROM (SELECT p.sequence, p.write_id, p.names_id, o.key AS operation_index, CASE o.type WHEN 'object' THEN o.value END AS operation
    FROM _slicerelay_outbox_pending p
    CROSS JOIN json_each(CASE WHEN NOT json_valid(p.operations) THEN '[]' WHEN json_type(p.operations) = 'array' THEN p.operations ELSE '[]' END) o);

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

-- Returns the text as a value of the second argument's type, or NULL. A malformed write must not make a view fail.
CREATE OR REPLACE FUNCTION _slicerelay_parse(text, anyelement) RETURNS anyelement LANGUAGE plpgsql STABLE COST 10 SET TimeZone = 'UTC' AS $$
BEGIN
    $0 := $1;
    RETURN $0;
EXCEPTION WHEN OTHERS THEN
    RETURN NULL;
END $$;

GRANT EXECUTE ON FUNCTION _slicerelay_parse TO PUBLIC;

CREATE OR REPLACE VIEW _slicerelay_outbox_parsed AS
SELECT e.sequence, o.ordinality - 1 AS operation_index, o.value ->> target.kind AS table_name, target.kind,
    e.write_id, e.nonce, e.names_id, e.lost_micros, o.value AS operation
FROM slicerelay_outbox_entry e,
    _slicerelay_parse(CASE WHEN length(e.operations) <= {max_bytes} THEN e.operations END, NULL::jsonb) parsed,
    jsonb_array_elements(CASE jsonb_typeof(parsed) WHEN 'array' THEN parsed END) WITH ORDINALITY o,
    LATERAL (SELECT CASE 'string' WHEN jsonb_typeof(o.value -> 'insert') THEN 'insert' WHEN jsonb_typeof(o.value -> 'update') THEN 'update'
        WHEN jsonb_typeof(o.value -> 'delete') THEN 'delete' END) target (kind)
WHERE target.kind IS NOT NULL;

-- Returns the value that the reference $2 in the write with the nonce $1 names, if it is known. Every role may call it,
-- but only a merged view knows a nonce.
CREATE OR REPLACE FUNCTION _slicerelay_outbox_resolve(bigint, jsonb) RETURNS text LANGUAGE plpgsql STABLE COST 10 SECURITY DEFINER
SET search_path = {namespace}, pg_temp SET enable_seqscan = off AS $$
DECLARE
    target jsonb;
BEGIN
    IF $2 -> 'write_id' IS NULL THEN
        SELECT o.operation #> ARRAY['values', $2 ->> 'column'] INTO target
        FROM slicerelay_outbox_entry e JOIN slicerelay_outbox_operation o USING (sequence)
        WHERE e.nonce = $1 AND o.operation_index = _slicerelay_parse($2 ->> 'from', NULL::integer);
    ELSIF EXISTS (SELECT FROM slicerelay_outbox_entry WHERE nonce = $1) THEN
        SELECT coalesce(
            _slicerelay_parse(result, NULL::jsonb) #> ARRAY[$2 ->> 'from', coalesce($2 ->> 'column', 'result')],
            _slicerelay_parse(operations, NULL::jsonb) #> ARRAY[$2 ->> 'from', 'values', $2 ->> 'column'])
        INTO target FROM slicerelay_outbox WHERE write_id = $2 ->> 'write_id';
    END IF;
    RETURN CASE WHEN jsonb_typeof(target) <> 'object' THEN target #>> '{}' END;
END $$;

GRANT EXECUTE ON FUNCTION _slicerelay_outbox_resolve TO PUBLIC;

-- It runs as the office's role, so an application needs privileges only on the view.
CREATE OR REPLACE FUNCTION _slicerelay_outbox_insert() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
SET search_path = {namespace}, pg_temp AS $$
BEGIN
    IF TG_OP <> 'INSERT' THEN
        RAISE 'slicerelay_outbox: a write cannot be changed or deleted' USING ERRCODE = 'insufficient_privilege';
    ELSIF TG_WHEN = 'AFTER' THEN
        INSERT INTO slicerelay_outbox_operation SELECT * FROM _slicerelay_outbox_parsed WHERE sequence = NEW.sequence;
        RETURN NULL;
    END IF;
    NEW.write_id := coalesce(NEW.write_id, {random_id});
    IF length(NEW.write_id) NOT BETWEEN 1 AND {max_id_length} THEN
        RAISE 'slicerelay_outbox: write_id must have 1 to {max_id_length} characters' USING ERRCODE = 'check_violation';
    END IF;
    -- ON CONFLICT DO NOTHING would otherwise drop the later write.
    IF EXISTS (SELECT FROM slicerelay_outbox_entry WHERE write_id = NEW.write_id AND operations <> NEW.operations) THEN
        RAISE 'slicerelay_outbox: this write_id already has other operations' USING ERRCODE = 'unique_violation';
    END IF;
    NEW.nonce := ('x' || left(encode(sha256(uuid_send(gen_random_uuid())), 'hex'), 16))::bit(64)::bigint;
    SELECT epoch, horizon, created_micros, coalesce((SELECT names_id FROM slicerelay_outbox_schema WHERE is_current), 0)
    INTO NEW.epoch, NEW.horizon, NEW.created_micros, NEW.names_id FROM _slicerelay_state;
    RETURN NEW;
END $$;

REVOKE EXECUTE ON FUNCTION _slicerelay_outbox_insert FROM PUBLIC;

CREATE OR REPLACE TRIGGER _slicerelay_outbox_insert BEFORE INSERT ON slicerelay_outbox_entry
FOR EACH ROW EXECUTE FUNCTION _slicerelay_outbox_insert();

CREATE OR REPLACE TRIGGER _slicerelay_outbox_parse AFTER INSERT ON slicerelay_outbox_entry
FOR EACH ROW EXECUTE FUNCTION _slicerelay_outbox_insert();

ALTER TABLE slicerelay_outbox_entry ENABLE ALWAYS TRIGGER _slicerelay_outbox_insert, ENABLE ALWAYS TRIGGER _slicerelay_outbox_parse;

CREATE OR REPLACE TRIGGER _slicerelay_outbox_change BEFORE UPDATE OR DELETE ON slicerelay_outbox_entry FOR EACH ROW
WHEN (current_setting('slicerelay.office', true) IS DISTINCT FROM 'on') EXECUTE FUNCTION _slicerelay_outbox_insert()

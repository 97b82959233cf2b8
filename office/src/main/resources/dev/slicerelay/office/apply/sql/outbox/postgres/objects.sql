-- Returns the text as a value of the second argument's type, or NULL. A malformed write must not make a view fail.
CREATE OR REPLACE FUNCTION _slicerelay_parse(text, anyelement) RETURNS anyelement LANGUAGE plpgsql STABLE COST 10 SET TimeZone = 'UTC' AS $$
BEGIN
    $0 := $1;
    RETURN $0;
EXCEPTION WHEN OTHERS THEN
    RETURN NULL;
END $$;

GRANT EXECUTE ON FUNCTION _slicerelay_parse TO PUBLIC;

CREATE OR REPLACE VIEW _slicerelay_outbox_operation AS
SELECT p.sequence, p.write_id, p.names_id, o.ordinality - 1 AS operation_index, o.value AS operation,
    CASE 'string' WHEN jsonb_typeof(o.value -> 'insert') THEN 'insert' WHEN jsonb_typeof(o.value -> 'update') THEN 'update'
        WHEN jsonb_typeof(o.value -> 'delete') THEN 'delete' END AS kind,
    coalesce(o.value ->> 'insert', o.value ->> 'update', o.value ->> 'delete') AS table_name
FROM _slicerelay_outbox_pending p, jsonb_array_elements(CASE WHEN p.is_array THEN p.operations::jsonb END) WITH ORDINALITY o;

-- It runs as the office's role, so an application needs privileges only on the view.
CREATE OR REPLACE FUNCTION _slicerelay_outbox_insert() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
SET search_path = {namespace}, pg_temp AS $$
BEGIN
    IF TG_OP <> 'INSERT' THEN
        RAISE 'slicerelay_outbox: a write cannot be changed or deleted' USING ERRCODE = 'insufficient_privilege';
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
    NEW.is_array := coalesce(jsonb_typeof(_slicerelay_parse(NEW.operations, NULL::jsonb)) = 'array', false);
    SELECT epoch, horizon, created_micros, coalesce((SELECT names_id FROM slicerelay_outbox_schema WHERE is_current), 0)
    INTO NEW.epoch, NEW.horizon, NEW.created_micros, NEW.names_id FROM _slicerelay_state;
    RETURN NEW;
END $$;

REVOKE EXECUTE ON FUNCTION _slicerelay_outbox_insert FROM PUBLIC;

CREATE OR REPLACE TRIGGER _slicerelay_outbox_insert BEFORE INSERT ON slicerelay_outbox_entry
FOR EACH ROW EXECUTE FUNCTION _slicerelay_outbox_insert();

ALTER TABLE slicerelay_outbox_entry ENABLE ALWAYS TRIGGER _slicerelay_outbox_insert;

CREATE OR REPLACE TRIGGER _slicerelay_outbox_change BEFORE UPDATE OR DELETE ON slicerelay_outbox_entry FOR EACH ROW
WHEN (current_setting('slicerelay.office', true) IS DISTINCT FROM 'on') EXECUTE FUNCTION _slicerelay_outbox_insert()

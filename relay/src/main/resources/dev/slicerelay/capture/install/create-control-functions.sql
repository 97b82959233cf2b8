-- Appends one batch to the control log. entries is an array of ControlEntry. One replaces the stored entry of its key unless that has
-- a higher version. A negative version stands for the source's clock, raised above the versions of the entry's kind.
CREATE OR REPLACE FUNCTION slicerelay.append_control_entries(entries jsonb) RETURNS void LANGUAGE plpgsql SET jit = off AS $$
DECLARE
    head slicerelay.control_head;
    present_horizon bigint;
    new_token_count bigint;
BEGIN
    IF coalesce(jsonb_array_length(entries), 0) = 0 THEN
        RETURN;
    END IF;
    UPDATE slicerelay.control_head SET batch_number = batch_number + 1 RETURNING * INTO STRICT head;
    INSERT INTO slicerelay.control_batch VALUES (head.batch_number);
    DELETE FROM slicerelay.control_batch WHERE number = head.batch_number - 1024;
    present_horizon := slicerelay.find_present_horizon();
    WITH input AS MATERIALIZED (
        SELECT i.*, kind = 'token' AND (SELECT true FROM slicerelay.control_entry e WHERE e.key = i.key) IS NULL AS is_new_token
        FROM ROWS FROM (jsonb_to_recordset(entries) AS (key text, kind text, version bigint, "officeId" text, durable boolean, value jsonb))
            WITH ORDINALITY AS i (key, kind, version, office_id, durable, value, position)
    ), clock AS MATERIALIZED (
        SELECT kind, greatest(slicerelay.to_micros(clock_timestamp()),
            (SELECT max(version) + 1 FROM slicerelay.control_entry e WHERE e.kind = input.kind)) AS next_version
        FROM input WHERE version < 0 GROUP BY kind
    ), stored AS (
        INSERT INTO slicerelay.control_entry AS e
        SELECT key, kind, CASE WHEN version < 0 THEN next_version ELSE version END, office_id, durable, value, head.batch_number, present_horizon,
            CASE WHEN is_new_token THEN head.token_count + count(*) FILTER (WHERE is_new_token) OVER (ORDER BY position) END
        FROM input LEFT JOIN clock USING (kind)
        ON CONFLICT (key) DO UPDATE
        SET (kind, version, durable, value, batch_number) = (excluded.kind, excluded.version, excluded.durable, excluded.value, excluded.batch_number)
        WHERE excluded.version > e.version OR excluded.version = e.version AND excluded.value <> e.value AND excluded.value <> '{}'
    )
    SELECT count(*) INTO new_token_count FROM input WHERE is_new_token;
    UPDATE slicerelay.control_head SET token_count = token_count + new_token_count WHERE new_token_count > 0;
END $$;

-- Stores one step of OfficeTracker, unless another has been stored since the caller read previous_horizon.
CREATE OR REPLACE FUNCTION slicerelay.store_office_step(
    previous_horizon bigint, next_horizon bigint, new_layout text, office_ids text[], office_hashes text[], entries jsonb)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    UPDATE slicerelay.office_tracker SET tracked_horizon = next_horizon, layout = coalesce(new_layout, layout),
        stamp = CASE WHEN entries = '[]' AND new_layout IS NULL THEN stamp ELSE gen_random_uuid() END
    WHERE tracked_horizon IS NOT DISTINCT FROM previous_horizon;
    IF NOT FOUND THEN
        RAISE serialization_failure USING MESSAGE = 'another relay has tracked the offices table';
    END IF;
    INSERT INTO slicerelay.office_values SELECT * FROM unnest(office_ids, office_hashes)
    ON CONFLICT (office_id) DO UPDATE SET hashes = excluded.hashes;
    PERFORM slicerelay.append_control_entries(entries);
END $$;

-- The change records of some relations, as bytes in the database's encoding, because a column that no office receives may have no UTF-8 form.
CREATE OR REPLACE FUNCTION slicerelay.read_relation_records(earlier pg_snapshot, later pg_snapshot, relations oid[])
RETURNS TABLE (relation_id oid, old_bytes bytea, new_bytes bytea) LANGUAGE sql STABLE
SET enable_seqscan = off SET enable_bitmapscan = off SET jit = off AS $$
    SELECT relation, convert_to(old_row, getdatabaseencoding()), convert_to(new_row, getdatabaseencoding())
    FROM slicerelay.read_batch(earlier, later) WHERE relation = ANY (relations)
$$;

-- States an operator's intent. It takes effect with the commit of its transaction, and locks no row that a relay or another command needs.
CREATE OR REPLACE FUNCTION slicerelay.declare(kind text, subject text, value jsonb) RETURNS void LANGUAGE sql AS $$
    INSERT INTO slicerelay.declaration VALUES ($1, $2, $3) ON CONFLICT ON CONSTRAINT declaration_pkey DO UPDATE SET value = $3, id = DEFAULT
$$;

-- Declares that the changes of the catalog up to this transaction's commit are a migration, and not a restore.
CREATE OR REPLACE FUNCTION slicerelay.declare_migration() RETURNS void LANGUAGE sql AS $$
    SELECT slicerelay.declare('migration', '', '{}')
$$;

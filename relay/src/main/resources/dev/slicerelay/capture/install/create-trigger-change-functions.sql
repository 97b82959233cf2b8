-- A table and those of its partitions that this role owns. DDL on the table locks the others itself.
CREATE OR REPLACE FUNCTION slicerelay.list_owned_relations(root oid) RETURNS SETOF oid LANGUAGE sql STABLE AS $$
    SELECT id FROM slicerelay.list_relations(root) id WHERE id = root OR (SELECT pg_has_role(relowner, 'USAGE') FROM pg_class WHERE oid = id)
$$;

CREATE OR REPLACE FUNCTION slicerelay.lock_relation(relation regclass, lock_mode text, deadline timestamptz) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM set_config('lock_timeout', greatest(1, ceil(extract(epoch FROM deadline - clock_timestamp()) * 1000))::text, true);
    EXECUTE format('LOCK TABLE ONLY %s IN %s MODE', relation, lock_mode);
EXCEPTION WHEN syntax_error THEN
    RAISE undefined_table USING MESSAGE = format('relation %s was dropped', relation);
END $$;

-- PostgreSQL cancels an autovacuum once a lock request has waited for it for deadlock_timeout. This request blocks no
-- writer. The lock is released at once, because holding it would deadlock with a writer that upgrades its own lock.
CREATE OR REPLACE FUNCTION slicerelay.cancel_autovacuum(relation regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM slicerelay.lock_relation(relation, 'SHARE UPDATE EXCLUSIVE',
        clock_timestamp() + current_setting('deadlock_timeout')::interval + '500 ms');
    RAISE raise_exception;
EXCEPTION WHEN raise_exception THEN
    RETURN;
END $$;

-- Locks a table and its partitions, and delays writers for at most timeout_millis in total. A wait for the first lock
-- cannot cause a deadlock. A later wait can, so it ends before any session's deadlock check, which would fail that session.
CREATE OR REPLACE FUNCTION slicerelay.lock_table(root regclass, lock_mode text, timeout_millis integer) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    deadlock_timeout interval := current_setting('deadlock_timeout');
    deadline timestamptz := clock_timestamp() + timeout_millis * interval '1 ms';
BEGIN
    PERFORM slicerelay.lock_relation(root, lock_mode, deadline);
    SELECT least(deadline, coalesce(min(waitstart), clock_timestamp()) + 0.8 * deadlock_timeout) INTO deadline
    FROM pg_locks WHERE waitstart > clock_timestamp() - deadlock_timeout;
    PERFORM slicerelay.lock_relation(id, lock_mode, deadline) FROM slicerelay.list_owned_relations(root) id;
END $$;

-- Users' event triggers may depend on the database's search path, so statement must qualify its names. A commit that waited
-- for a standby would keep the statement's locks; the next horizon waits instead.
CREATE OR REPLACE FUNCTION slicerelay.execute_ddl(statement text) RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    SET LOCAL synchronous_commit = local;
    SET LOCAL search_path TO DEFAULT;
    EXECUTE statement;
END $$;

-- A role that may execute a trigger function can attach it to its own table, and so write to the journal. Only the owners
-- of captured partitioned tables need that privilege, because creating a partition clones the trigger.
CREATE OR REPLACE FUNCTION slicerelay.update_trigger_privileges() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    statement text;
BEGIN
    -- Of two concurrent grants on one function, one would fail.
    PERFORM pg_advisory_xact_lock(hashtextextended('slicerelay trigger privileges', 0));
    FOR statement IN
        WITH trigger_function AS (
            SELECT oid AS id, proname ~ '^capture_[0-9]$' AS is_row_function, proowner, coalesce(proacl, acldefault('f', proowner)) AS acl
            FROM pg_proc WHERE pronamespace = 'slicerelay'::regnamespace AND (proname ~ '^capture_' OR proname = 'ignore_statement')
        ), granted AS (
            SELECT DISTINCT id, grantee FROM trigger_function, aclexplode(acl) WHERE grantee <> proowner
        ), required AS (
            SELECT DISTINCT id, relowner AS grantee
            FROM trigger_function, slicerelay.own_trigger t(trigger_id) JOIN pg_class c ON c.oid = relation
            WHERE is_row_function AND relkind = 'p' AND relowner <> proowner AND (pg_has_role(proowner, relowner, 'USAGE')
                OR relation = ANY ((SELECT relations FROM slicerelay.catalog_state ORDER BY first_horizon DESC LIMIT 1)::oid[]))
        )
        SELECT format(
            CASE WHEN granted.id IS NULL THEN 'GRANT EXECUTE ON FUNCTION %s TO %s' ELSE 'REVOKE ALL ON FUNCTION %s FROM %s CASCADE' END,
            id::regprocedure, CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END)
        FROM granted FULL JOIN required USING (id, grantee) WHERE granted.id IS NULL OR required.id IS NULL
    LOOP
        PERFORM slicerelay.execute_ddl(statement);
    END LOOP;
END $$;

-- For each trigger that create_trigger has replaced under its table's lock, the version that it had before. No write has escaped
-- between the two, so fingerprints use that one.
CREATE TABLE IF NOT EXISTS slicerelay.replaced_trigger (
    version text PRIMARY KEY,
    original_version text NOT NULL
);

-- The name includes the table's id, so that attaching a captured table to another one causes no name conflict.
CREATE OR REPLACE FUNCTION slicerelay.create_trigger(root regclass, timeout_millis integer) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    trigger_relation regclass;
    trigger_name text;
    trigger_operation text;
    trigger_definition text;
    original_versions text[];
    has_statement_triggers boolean;
    other_partition regclass := (SELECT slicerelay.list_relations(root) EXCEPT SELECT slicerelay.list_owned_relations(root) LIMIT 1);
BEGIN
    IF other_partition IS NOT NULL AND NOT slicerelay.is_captured(root) THEN
        RAISE insufficient_privilege USING MESSAGE = format(
            'cannot replace the capture trigger of table %s, because another role owns a partition; run: ALTER TABLE %s OWNER TO %s',
            root, other_partition, (SELECT relowner::regrole FROM pg_class WHERE oid = root));
    END IF;
    PERFORM slicerelay.cancel_autovacuum(id) FROM slicerelay.list_owned_relations(root) id;
    IF NOT slicerelay.is_captured(root) THEN
        PERFORM slicerelay.lock_table(root, 'SHARE ROW EXCLUSIVE', timeout_millis);
    END IF;
    -- Another relay may have had the lock first.
    IF slicerelay.is_captured(root) THEN
        RETURN;
    END IF;
    original_versions := ARRAY(
        SELECT coalesce(original_version, version)
        FROM slicerelay.list_relations(root) id JOIN slicerelay.capture_trigger ON relation = id
        LEFT JOIN slicerelay.replaced_trigger USING (version));
    has_statement_triggers := slicerelay.needs_statement_triggers(root);
    -- A restore may go on to create triggers with the names in its dump, so new names include the table's present id.
    FOR trigger_relation, trigger_name IN
        SELECT relation, name FROM slicerelay.list_relations(root) tree(id) JOIN slicerelay.own_trigger ON relation = tree.id
        WHERE operation <> '' AND NOT (has_statement_triggers AND name = concat_ws('_', 'slicerelay_capture', root::oid, operation))
    LOOP
        PERFORM slicerelay.execute_ddl(format(
            'CREATE OR REPLACE TRIGGER %I AFTER TRUNCATE ON %s EXECUTE FUNCTION slicerelay.ignore_statement()', trigger_name, trigger_relation));
    END LOOP;
    -- They always fire, because session_replication_role can change between a statement's rows and its end. PostgreSQL refuses a parent for a
    -- table that has a row trigger with a transition table, which is the only purpose of the guard.
    FOR trigger_operation, trigger_definition IN
        SELECT * FROM (VALUES
            ('insert', 'INSERT ON %s REFERENCING NEW TABLE new_rows EXECUTE FUNCTION slicerelay.capture_insert_%s()'),
            ('update', 'UPDATE ON %s REFERENCING OLD TABLE old_rows NEW TABLE new_rows EXECUTE FUNCTION slicerelay.capture_update_%s()'),
            ('delete', 'DELETE ON %s REFERENCING OLD TABLE old_rows EXECUTE FUNCTION slicerelay.capture_delete_%s()'),
            ('guard', 'DELETE ON %s REFERENCING OLD TABLE old_rows FOR EACH ROW WHEN (false) EXECUTE FUNCTION slicerelay.capture_guard()')
        ) definitions WHERE has_statement_triggers
    LOOP
        trigger_name := concat_ws('_', 'slicerelay_capture', root::oid, trigger_operation);
        PERFORM slicerelay.execute_ddl(format('CREATE OR REPLACE TRIGGER %I AFTER %s; ALTER TABLE %s ENABLE ALWAYS TRIGGER %1$I',
            trigger_name, format(trigger_definition, root, slicerelay.get_trigger_level(root)), root));
    END LOOP;
    FOR trigger_relation, trigger_name IN
        SELECT root::oid, unnest(coalesce(array_agg(name::text), ARRAY['slicerelay_capture_' || root::oid]))
        FROM slicerelay.capture_trigger WHERE relation = root AND name >= 'slicerelay'
        UNION SELECT id, name FROM slicerelay.list_relations(root) id JOIN slicerelay.capture_trigger ON relation = id AND NOT cloned
    LOOP
        PERFORM slicerelay.execute_ddl(format('CREATE OR REPLACE TRIGGER %I AFTER INSERT OR UPDATE OR DELETE ON %s
            FOR EACH ROW EXECUTE FUNCTION slicerelay.capture_%s(%s)', trigger_name, trigger_relation, slicerelay.get_trigger_level(root),
            CASE WHEN has_statement_triggers THEN 'doubtful' END));
        PERFORM slicerelay.execute_ddl(format('ALTER TABLE %s ENABLE %s TRIGGER %I',
            trigger_relation, CASE WHEN has_statement_triggers THEN 'REPLICA' ELSE 'ALWAYS' END, trigger_name));
    END LOOP;
    DELETE FROM slicerelay.replaced_trigger WHERE version NOT IN (SELECT version FROM slicerelay.capture_trigger);
    -- A version begins with the trigger's object id, which a replacement keeps.
    INSERT INTO slicerelay.replaced_trigger
    SELECT version, original FROM slicerelay.capture_trigger, unnest(original_versions) original
    WHERE split_part(version, '/', 1) = split_part(original, '/', 1) AND version <> original ON CONFLICT DO NOTHING;
    PERFORM slicerelay.update_trigger_privileges();
END $$;

-- Drops a table's triggers. With a kept_count of 1, the newest row trigger and the statement triggers in use remain.
-- A restore that has just created a row trigger goes on to enable it by name.
DROP FUNCTION IF EXISTS slicerelay.drop_trigger(regclass, integer);
CREATE OR REPLACE FUNCTION slicerelay.drop_triggers(root regclass, timeout_millis integer, kept_count integer) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    trigger_name text;
BEGIN
    PERFORM slicerelay.cancel_autovacuum(id) FROM slicerelay.list_owned_relations(root) id;
    PERFORM slicerelay.lock_table(root, 'ACCESS EXCLUSIVE', timeout_millis);
    FOR trigger_name IN
        (SELECT name FROM slicerelay.own_trigger WHERE relation = root AND operation = '' AND NOT cloned ORDER BY id DESC OFFSET kept_count)
        UNION ALL SELECT name FROM slicerelay.own_trigger WHERE relation = root AND (operation IS NULL OR operation <> '' AND kept_count = 0)
    LOOP
        PERFORM slicerelay.execute_ddl(format('DROP TRIGGER %I ON %s', trigger_name, root));
    END LOOP;
END $$;

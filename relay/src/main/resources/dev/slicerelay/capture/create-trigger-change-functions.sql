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
    PERFORM slicerelay.lock_relation(id, lock_mode, deadline) FROM slicerelay.list_relations(root) id;
END $$;

-- The name includes the table's id, so that attaching a captured table to another one causes no name conflict.
CREATE OR REPLACE FUNCTION slicerelay.create_trigger(root regclass, timeout_millis integer) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    trigger_name text;
BEGIN
    PERFORM slicerelay.cancel_autovacuum(id) FROM slicerelay.list_relations(root) id;
    IF NOT slicerelay.is_captured(root) THEN
        PERFORM slicerelay.lock_table(root, 'SHARE ROW EXCLUSIVE', timeout_millis);
    END IF;
    -- Another relay may have had the lock first.
    IF slicerelay.is_captured(root) THEN
        RETURN;
    END IF;
    SELECT coalesce(min(name), 'slicerelay_capture_' || root::oid) INTO trigger_name
    FROM slicerelay.capture_trigger WHERE relation = root AND name >= 'slicerelay';
    EXECUTE format('CREATE OR REPLACE TRIGGER %I AFTER INSERT OR UPDATE OR DELETE ON %s
        FOR EACH ROW EXECUTE FUNCTION slicerelay.capture_%s()', trigger_name, root, slicerelay.get_trigger_level(root));
    EXECUTE format('ALTER TABLE %s ENABLE ALWAYS TRIGGER %I', root, trigger_name);
END $$;

CREATE OR REPLACE FUNCTION slicerelay.drop_trigger(root regclass, timeout_millis integer) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    trigger_name text;
BEGIN
    PERFORM slicerelay.cancel_autovacuum(id) FROM slicerelay.list_relations(root) id;
    PERFORM slicerelay.lock_table(root, 'ACCESS EXCLUSIVE', timeout_millis);
    FOR trigger_name IN SELECT name FROM slicerelay.capture_trigger WHERE relation = root AND NOT cloned LOOP
        EXECUTE format('DROP TRIGGER %I ON %s', trigger_name, root);
    END LOOP;
END $$;

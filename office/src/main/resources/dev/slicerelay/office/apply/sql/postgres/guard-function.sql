-- Skips an insert or delete, and limits an update to local columns, unless it is the office's own. Skipping the action of a foreign key
-- would leave an orphan, so that fails instead. Only the text of the calling query tells an action from a trigger's own statement.
DECLARE
    call_stack text;
    is_action boolean := false;
    action_row text;
BEGIN
    IF pg_trigger_depth() = 1 AND (current_setting('slicerelay.write', true) = tg_op || ' ' || tg_relid OR EXISTS (
        -- An update moves a row between partitions by a delete and an insert.
        SELECT FROM pg_partition_ancestors(tg_relid)
        WHERE current_setting('slicerelay.write', true) IN (tg_op || ' ' || relid::oid, 'UPDATE ' || relid::oid)))
    THEN
        RETURN coalesce(new, old);
    ELSIF tg_op = 'TRUNCATE' THEN
        RAISE 'a local trigger truncates the replicated table %', tg_table_name;
    ELSIF pg_trigger_depth() > 2 AND tg_op <> 'INSERT' THEN
        GET DIAGNOSTICS call_stack = PG_CONTEXT;
        is_action := split_part(call_stack, chr(10), 2) ~ '(DELETE FROM|UPDATE) (ONLY )?".* WHERE [$]1 OPERATOR[(]';
    END IF;
    IF tg_op = 'UPDATE' THEN
        action_row := CASE WHEN is_action THEN new::text END;
        %s
        IF NOT is_action OR action_row = new::text THEN
            RETURN new;
        END IF;
    END IF;
    IF is_action THEN
        RAISE 'a local trigger makes a foreign key action change the replicated table %', tg_table_name;
    END IF;
    RETURN NULL;
END

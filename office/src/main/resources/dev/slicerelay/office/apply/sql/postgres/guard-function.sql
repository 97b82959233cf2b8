-- Skips an insert or delete, and limits an update to local columns, unless it is the office's own. Skipping the action of a foreign key
-- would leave an orphan, so that fails instead. Only the text of the calling query tells an action from a trigger's own statement.
-- An upsert that meets a stored row proceeds, to be limited as an update. It fires the statement triggers of INSERT and then of UPDATE.
DECLARE
    call_stack text;
    is_action boolean := false;
    action_row text;
    statement_setting text := 'slicerelay.statement_' || pg_trigger_depth();
    conflict_query text;
    has_conflict boolean;
BEGIN
    IF tg_level = 'STATEMENT' AND tg_op <> 'TRUNCATE' THEN
        PERFORM set_config(statement_setting, CASE WHEN tg_op = 'UPDATE' AND current_setting(statement_setting, true) = 'INSERT ' || tg_relid
            THEN 'UPSERT' ELSE tg_op || ' ' || tg_relid END, true);
        RETURN NULL;
    ELSIF pg_trigger_depth() = 1 AND (current_setting('slicerelay.write', true) = tg_op || ' ' || tg_relid OR EXISTS (
        -- An update moves a row between partitions by a delete and an insert.
        SELECT FROM pg_partition_ancestors(tg_relid)
        WHERE current_setting('slicerelay.write', true) IN (tg_op || ' ' || relid::oid, 'UPDATE ' || relid::oid)))
    THEN
        RETURN coalesce(new, old);
    ELSIF tg_op = 'TRUNCATE' THEN
        RAISE 'a local trigger truncates the replicated table %', tg_table_name;
    ELSIF tg_when = 'AFTER' THEN
        RAISE 'the upsert of a local trigger inserts a row into the replicated table %', tg_table_name;
    ELSIF tg_op = 'INSERT' AND current_setting(statement_setting, true) = 'UPSERT' THEN
        FOR conflict_query IN
            SELECT format('SELECT EXISTS (SELECT FROM ONLY %1$I.%2$I, LATERAL (SELECT %3$s FROM (SELECT ($1).*) proposed WHERE %4$s) proposed WHERE %4$s AND %5$s)',
                tg_table_schema, tg_table_name,
                string_agg(format('%s AS _slicerelay_%s', expression, position), ', '),
                coalesce(pg_get_expr(indpred, indrelid), 'true'),
                string_agg(format(CASE WHEN indnullsnotdistinct THEN '(%s) IS NOT DISTINCT FROM _slicerelay_%s' ELSE '(%s) = _slicerelay_%s' END,
                    expression, position), ' AND '))
            FROM pg_index, generate_series(1, indnkeyatts) position, pg_get_indexdef(indexrelid, position, false) expression
            WHERE indrelid = tg_relid AND indisunique AND indisvalid
            GROUP BY indexrelid, pg_get_expr(indpred, indrelid)
        LOOP
            EXECUTE conflict_query INTO has_conflict USING new;
            IF has_conflict THEN
                RETURN new;
            END IF;
        END LOOP;
    ELSIF pg_trigger_depth() > 2 AND tg_op <> 'INSERT' THEN
        GET DIAGNOSTICS call_stack = PG_CONTEXT;
        is_action := split_part(call_stack, chr(10), 2) ~ '(DELETE FROM|UPDATE) (ONLY )?".* WHERE [$]1 OPERATOR[(]';
    END IF;
    IF tg_op = 'UPDATE' THEN
        action_row := CASE WHEN is_action THEN new::text END;
        {assignments}
        IF NOT is_action OR action_row = new::text THEN
            RETURN new;
        END IF;
    END IF;
    IF is_action THEN
        RAISE 'a local trigger makes a foreign key action change the replicated table %', tg_table_name;
    END IF;
    RETURN NULL;
END

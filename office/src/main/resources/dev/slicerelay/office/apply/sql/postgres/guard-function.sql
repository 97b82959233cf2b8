-- Skips an insert or delete, and limits an update to local columns, unless it is the office's own. Skipping the action of a foreign key
-- would leave an orphan, so that fails instead. Only the text of the calling query tells an action from a trigger's own statement.
DECLARE
    local_column_patterns CONSTANT text[] := ARRAY[%s]::text[];
    call_stack text;
    is_action boolean := false;
    action_row text;
    update_clause text;
    conflict_condition text;
    has_conflict boolean;
BEGIN
    IF pg_trigger_depth() = 1 AND (current_setting('slicerelay.write', true) = tg_op || ' ' || tg_relid OR EXISTS (
        -- An update moves a row between partitions by a delete and an insert.
        SELECT FROM pg_partition_ancestors(tg_relid)
        WHERE current_setting('slicerelay.write', true) IN (tg_op || ' ' || relid::oid, 'UPDATE ' || relid::oid)))
    THEN
        RETURN coalesce(new, old);
    ELSIF tg_op = 'TRUNCATE' THEN
        RAISE 'a local trigger truncates the replicated table %%', tg_table_name;
    ELSIF pg_trigger_depth() > 2 AND tg_op <> 'INSERT' THEN
        GET DIAGNOSTICS call_stack = PG_CONTEXT;
        is_action := split_part(call_stack, chr(10), 2) ~ '(DELETE FROM|UPDATE) (ONLY )?".* WHERE [$]1 OPERATOR[(]';
    ELSIF tg_op = 'INSERT' AND cardinality(local_column_patterns) > 0 THEN
        -- An upsert of a local column proceeds if a unique index rules out its insert. This guard then applies to its update.
        GET DIAGNOSTICS call_stack = PG_CONTEXT;
        update_clause := substring(lower(split_part(call_stack, 'PL/pgSQL', 2)) FROM '[[:<:]]do[[:space:]]+update[[:>:]].*');
        IF EXISTS (SELECT FROM unnest(local_column_patterns) pattern WHERE update_clause ~* pattern) THEN
            FOR conflict_condition IN
                SELECT string_agg(format('%%1$I = ($1).%%1$I', attname), ' AND ')
                FROM pg_index, unnest(indkey::int2[], indcollation::oid[]) term (column_number, collation_id), pg_attribute
                WHERE indrelid = tg_relid AND indisunique AND indisvalid AND indimmediate AND indpred IS NULL AND indexprs IS NULL
                    AND attrelid = indrelid AND attnum = column_number AND collation_id IS NOT NULL
                GROUP BY indexrelid HAVING bool_and(collation_id = attcollation)
            LOOP
                EXECUTE 'SELECT EXISTS (SELECT FROM ONLY ' || tg_relid::regclass || ' WHERE ' || conflict_condition || ')'
                    INTO has_conflict USING new;
                IF has_conflict THEN
                    RETURN new;
                END IF;
            END LOOP;
        END IF;
    END IF;
    IF tg_op = 'UPDATE' THEN
        action_row := CASE WHEN is_action THEN new::text END;
        %s
        IF NOT is_action OR action_row = new::text THEN
            RETURN new;
        END IF;
    END IF;
    IF is_action THEN
        RAISE 'a local trigger makes a foreign key action change the replicated table %%', tg_table_name;
    END IF;
    RETURN NULL;
END

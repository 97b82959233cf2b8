-- Skips an insert or delete, and limits an update to local columns, unless it is the office's own.
BEGIN
    IF pg_trigger_depth() = 1 AND (current_setting('slicerelay.write', true) = tg_op || ' ' || tg_relid OR EXISTS (
        -- An update moves a row between partitions by a delete and an insert.
        SELECT FROM pg_partition_ancestors(tg_relid)
        WHERE current_setting('slicerelay.write', true) IN (tg_op || ' ' || relid::oid, 'UPDATE ' || relid::oid)))
    THEN
        RETURN coalesce(new, old);
    ELSIF tg_op = 'TRUNCATE' THEN
        RAISE 'a local trigger truncates the replicated table %', tg_table_name;
    ELSIF tg_op <> 'UPDATE' THEN
        RETURN NULL;
    END IF;
    %s
    RETURN new;
END

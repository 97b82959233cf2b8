-- Skips an insert or delete, and limits an update to local columns.
BEGIN
    IF tg_op = 'TRUNCATE' THEN
        RAISE 'a local trigger truncates the replicated table %', tg_table_name;
    ELSIF tg_op <> 'UPDATE' THEN
        RETURN NULL;
    END IF;
    %s
    RETURN new;
END

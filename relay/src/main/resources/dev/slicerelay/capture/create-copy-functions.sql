-- Locks each of relations that is not locked against reads, without waiting, and returns it with the statement that does the same.
CREATE OR REPLACE FUNCTION slicerelay.lock_available_relations(relations oid[]) RETURNS TABLE (id oid, statement text)
LANGUAGE plpgsql AS $$
BEGIN
    FOREACH id IN ARRAY relations LOOP
        BEGIN
            statement := format('LOCK TABLE ONLY %s IN ACCESS SHARE MODE NOWAIT', id::regclass);
            EXECUTE statement;
            RETURN NEXT;
        -- A dropped relation has a number in place of its name.
        EXCEPTION WHEN lock_not_available OR syntax_error OR undefined_table OR invalid_schema_name THEN
            CONTINUE;
        END;
    END LOOP;
END $$;

-- Whether one of a relation's first rows was written before the snapshot earlier, or NULL if the relation cannot be read now.
-- VACUUM FULL, CLUSTER and SET TABLESPACE keep the xmin of each row. No row version survives TRUNCATE or another rewrite.
-- An xmin has 32 bits, and may be that of a subtransaction, which no snapshot lists. So the test is that it lies outside the
-- span of the transactions that have ended since.
CREATE OR REPLACE FUNCTION slicerelay.has_earlier_row(relation regclass, earlier pg_snapshot, OUT has_row boolean)
LANGUAGE plpgsql AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM slicerelay.lock_available_relations(ARRAY[relation])) THEN
        RETURN;
    END IF;
    EXECUTE format('
        WITH span AS MATERIALIZED (SELECT slicerelay.subtract_snapshots(pg_current_snapshot(), $2) AS ids)
        SELECT EXISTS (
            SELECT FROM (SELECT tableoid, xmin::text::bigint AS id FROM ONLY %s LIMIT 100000) sample
            WHERE tableoid = $1 AND id > 2
                AND (id - (SELECT lower(ids) FROM span)) & 4294967295 >= (SELECT upper(ids) - lower(ids) FROM span))', relation)
    INTO has_row USING relation, earlier;
    -- This releases the lock.
    RAISE raise_exception;
EXCEPTION WHEN raise_exception OR insufficient_privilege THEN
    RETURN;
END $$;

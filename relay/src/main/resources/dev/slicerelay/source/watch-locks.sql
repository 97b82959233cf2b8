-- Format arguments: the two keys of the advisory lock that the reader's sessions hold, and the wait limit in milliseconds.
DO $$
DECLARE
    reader_pids integer[];
    waiter record;
BEGIN
    -- The reader's processes belong to the login role, which its default role may not signal.
    SET LOCAL ROLE NONE;
    LOOP
        PERFORM pg_sleep(0.1);
        SELECT array_agg(pid) INTO reader_pids FROM pg_locks
        WHERE locktype = 'advisory' AND classid = %1$d AND objid = %2$d AND objsubid = 2;
        EXIT WHEN reader_pids IS NULL;
        FOR waiter IN
            SELECT pid, relation, waitstart FROM pg_locks
            WHERE locktype = 'relation' AND NOT granted AND waitstart < clock_timestamp() - %3$d * interval '1 millisecond'
        LOOP
            IF pg_blocking_pids(waiter.pid) && reader_pids THEN
                PERFORM pg_terminate_backend(pid) FROM unnest(reader_pids) pid;
                RAISE serialization_failure USING MESSAGE = concat('a read of the source was cancelled: process ', waiter.pid,
                    ' had waited for its lock on ', waiter.relation::regclass, ' since ', waiter.waitstart);
            END IF;
        END LOOP;
    END LOOP;
END $$

-- The transactions that hold a lock on a table or its partitions. Parameters: its name, and whether readers count.
SELECT DISTINCT virtualtransaction, pid FROM pg_locks
WHERE granted AND relation IN (SELECT slicerelay.list_relations(to_regclass(?)))
    AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
    AND mode <> 'SIReadLock' AND (? OR mode NOT IN ('AccessShareLock', 'RowShareLock'))

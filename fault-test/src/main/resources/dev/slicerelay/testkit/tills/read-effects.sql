-- owner is the office that had the effect's customer when the effect committed.
SELECT number, effect.xid::text, serial, description, row_id,
       (SELECT office_id FROM fault_test.reassignment
        WHERE customer_id = effect.customer_id AND pg_xact_commit_timestamp(xid) < pg_xact_commit_timestamp(effect.xid)
        ORDER BY pg_xact_commit_timestamp(xid) DESC LIMIT 1) AS owner
FROM fault_test.effect
ORDER BY number

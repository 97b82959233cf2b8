# A NOT VALID check made a change of key clear local values

**Found by** an independent tester of references and keys (a model). One row violated a local `CHECK … NOT VALID` at a PostgreSQL office. After a change of
the key, no row of the table had its local values, which stayed saved.

**Cause.** The new key is written with an `UPDATE`, which checks every constraint of the row. After its failure, the office emptied the table.

**Fix.** If the update fails, it is repeated without the table's `NOT VALID` constraints, which are added again in the same transaction.

**Test.** `KeyChangeTest.violatedCheckClearsNoLocalValue`.

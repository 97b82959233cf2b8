# A lock after a rewrite stops deliveries

**Found by** the manual, which listed it as a limit. This is not fixed.

**Cause.** `TRUNCATE`, `CLUSTER` and a rewriting `ALTER` all give the table a new file and write no record. Only its rows tell them apart, and an exclusive
lock prevents reading them.

**Options**, which were examined but not built:

- Delivering the other tables meanwhile would split the transaction of the statement, and any later one that wrote the table.
- `pg_class.reltuples` is no proof of a `TRUNCATE`: `ANALYZE` overwrites it, and a table that was never analyzed has the same value. In an experiment, `TRUNCATE`
  and `SET UNLOGGED; SET LOGGED`, which keeps the rows, both left it at -1 and changed only `relfilenode` and `relfrozenxid`. That holds without an index on
  PostgreSQL 15, and with one on 18 if autovacuum is off. A wrong guess would empty the table at every office.
- A `TRUNCATE` trigger would cover that statement alone. The journal has no order within a transaction, so its format would have to change too.
- An event trigger needs a superuser.

**Test.** `KnownIssuesTest.lockAfterTruncateStopsDeliveries`, which is expected to fail.

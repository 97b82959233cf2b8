# Three large changes have taken over 60 seconds

**Found by** the benchmarks. None of this is fixed, and none was measured or profiled again.

| Change | Measured | Why it stays |
|---|---|---|
| Adding a foreign key again | 72 s | Every office on a shared machine inserts over a million rows. A migration cannot use the page merge, because it changes the schema in the same transaction. |
| A move with a local trigger | 41–63 s | The trigger must fire for each row, which also rules out the page merge. Its own cost has no bound. |
| Parking 100,000 rows | 66 s | A refusal names no row, so each refused row needs its own statement and savepoint. |

All three end with the exact slice. Making them faster means a new write path, which is a greater risk to correctness than the overrun.

A local writer has waited up to 5 s during a move. SQLite has one writer, and a delivery must be one transaction so that readers see whole source
transactions. Splitting it would break that promise.

Most triggers [now merge](../sql-within-a-merge.md).

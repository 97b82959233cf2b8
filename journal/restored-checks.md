# Checks that had been eased, and unexplained failures

An independent reviewer (a model) listed the commits that had eased a check, and the failures that nobody had explained.

## Checks

| Easing | Now |
|---|---|
| 60 simulation seeds, and six optional coverage points | 300 seeds, which must reach all 43 points. A run took 15 minutes of CPU time. |
| A row of a once removed table excused exceptions and deletes for the rest of a seed | The checker reads the retained rows of removed tables from the office's file after each commit. |
| The ledger could omit a table that was removed or had a new key | It may do so only where `ledger` compares it with the office's row count and refuses. That needed [a fix](bugs/ledger-omits-removed-table.md). |
| "the comparison is closed" was accepted | [Fixed](bugs/erasure-fails-audit.md), and no longer accepted. |
| The fault test accepted earlier rules while the product reported a pending change | They also end when `init` has stored an exclusion of their data, and when `wait` has succeeded, which it must within 60 s. The product's report can only end them sooner. |
| The fault test allowed warnings for all nodes and the whole run | Each fault names its nodes and warnings, until 60 s after it has healed. A bit flip counts for its relay until the end. |
| System tests allowed every warning with the word "relay" | They name the warning, and all but the console's tests name the node and the start. Tests that the reviewer did not list still allow a specific warning for a whole test. |
| A virtual thread's death was only logged | It ends the process. |
| No test truncated mapped files | `DiskFailureTest` does. The old test demanded an exit, but the relay catches most such errors and rebuilds, so either passes if the offices are exact. |
| The fault test ran without C2 | Its nodes have their production options. |
| Netty's TLS logger was silenced | It logs again. The relay times out the close of an unreachable office's connection itself (`CloseTimeoutTest`). |
| The time window benchmark was halved | [Its entry](time-windows.md) says so. |

"Capture is blocked" still waits for 30 s of lost races. One lost race is an ordinary retry that needs no operator, and `FeedFailureReporterTest` checks the limit.

## Seed 12

At 6ec41ea4, 1 of 13 replays differed. The seed inverts byte 332 of an image log, and only in that replay did a preparation read the damaged record.
The log had five different orders of records in 14 replays: the store's `ParallelTasks` run on the common pool, and their appends interleave. Every order is valid.
The simulation's JVM now reports one processor, so those tasks run on the seed's thread.

Wrong guesses: the random store id, which changes only the length of a footer; the office's mark of its file's attributes; and the checkpoint thread, which the simulation awaits.
Running the tasks in reverse order did not change the trace.

## Timeouts

A timeout now saves thread dumps and `pg_stat_activity`. `FaultRunTest` then timed out once, waiting for the first deliveries, at a load average of 115 on 8 cores.

- No node had a blocked thread, and no session of a relay waited for a lock. Both capture threads were polling the source.
- The relays listened after 54 and 68 s, for which their main threads had received 3.5 s of CPU time. Copying 11,000 rows took 34 and 42 s more.
- The offices connected 13 to 19 s after the timeout, with no intervention, and converged.

So this timeout was a lack of CPU time. Seed 1 always begins with a source crash while the relays start, so the first 120 s limit covers every JVM's start and the first load. That would
explain why two earlier timeouts followed such a crash, but they left no dumps. The limit is unchanged.

`MassReconnectTest` passed in the same run, so its timeout is not reproduced. The two failures of [large](full-data.md) [benchmarks](release-measurements.md) were not repeated.

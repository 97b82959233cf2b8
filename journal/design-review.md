# Design review

A model with no prior knowledge of the code followed one change from the journal read to the office's commit: ChangeFeed,
JournalReader, Replica, Mirror, Ledger, DeliveryLoop, OfficeSession, DatabaseWriter, ChangeApplier. It also read most of
`delivery` and parts of `admin`, `console` and `cli`. The rest of the Java code was only searched: for repeated lines,
unreferenced members, method names without a verb, and everyday words. The trigger SQL was not reviewed.

A change passes through the packages once and in order. No package cycle and no unreferenced member was found, and no
file had 400 lines.

## The delivery package

| Finding | Fix |
|---|---|
| DeliveryLoop's state was an enum, a future and three nullable fields that had to agree | Sealed `DeliveryState`: each state owns its work, and one switch lists the transitions, which are checked at run time |
| Session's state was a flag and two nullable fields | Sealed `SessionState`, likewise |
| The loop also paced and planned | `DeliveryPacer`, with unit tests, and `DeliveryPlanner` |
| Collaborators reached through `SessionContext` and then through the hub | They are constructor arguments. `SessionExecutor`, `Readiness` and `HorizonWaiters` have one job each. |

The simulation served as the equivalence check. Over 100 seeds its 26 coverage counters differed slightly at first. The
cause was that a closed session no longer queues an empty task when its link becomes writable. With that one change
applied to the old code, all 26 were equal. One later change is not covered by this comparison, because it alters the
order of random ids: the fallback reconciliation of a catch-up is created only when it is needed. All 300 seeds pass.

## Other fixes

| Finding | Fix |
|---|---|
| Exponential backoff in the office and in capture | `io.Backoff` |
| Identifier quoting in the office, rules, capture and a test | `io.Statements.quoteIdentifier`. The testkit keeps its own, since it shares no code with the product. |
| Two caches of server TLS contexts | `transport.TlsContexts` |
| `plan --json` called an office's rows `heldCount` | `rowCount` |
| StatePublisher also scheduled the relay's own row; BoundSchema also searched for cycles | `RelayTable`, `ForeignKeyCycles` |
| Everyday words: audience, verdict, dark, and about 30 comments | recipients, outcome, offline, and technical wording |
| Only Java had a formatter and linters | ShellCheck in the Maven build; Prettier and Biome in `bin/check-scripts`. They found no bug. |

## Test time

The first guess was that the system tests sleep too much. They hardly sleep: they spend CPU time on starting JVMs. A
command takes 1.2 to 2.1 s of CPU, and a relay took 13 s in an average test, a third of it in the C2 compiler.

Each figure is one run on a shared 8-core machine with a load average of 8 to 35, so wall times are noisy. The first
pair is also some product commits apart.

| Tests | Change | CPU before | CPU after | Wall time |
|---|---|---|---|---|
| 19 tests of failover, commands, disk failures, restores and `verify` | Relays without C2 | 823 s, of which relays 430 s | 526 s, of which relays 201 s | 244 s to 159 s |
| LocalChangesTest on 2 cores | The same, and helper commands inside the test JVM | 101 s: relays 33 s, commands 24 s, test JVM 8 s | 58 s: relays 18 s, commands 2 s, test JVM 14 s | 64 s to 40 s |

The demo, the benchmark, the fault test and the getting-started test still run every command as a process, and relays
with their default options. Three further changes were not measured alone: three system tests per four cores instead of
two, the longest tests first, and two Maven modules at a time.

Not adopted:

- A class data archive or an AOT cache for test processes. Either cut `status` to 0.8 to 0.9 s of CPU, from 1.2 to 1.3 s,
  but needs a training run. A command inside the test JVM costs less.
- `mvn --threads 0.5C`, which fails on a machine with one core.

## Second review

Another model with no prior knowledge read the rest: the office module, `capture` with its SQL, `source`, `rules`, `store`,
`closure`, `admin`, `console`, `cli`, the testkit and the benchmark harness. It then read the product changes that were made
meanwhile. Tests, the Finvale generator, `security`, and the older parts of `core` and `ledger` were only searched for
repeated lines, unreferenced members and everyday words. The console's JavaScript was not read.

| Finding | Fix |
|---|---|
| OfficeSession had nullable connection fields, and scheduled retries | Sealed `ConnectionState`, `RetryScheduler` |
| DatabaseWriter combined transactions, migration and retries | `WorkExecutor`, `RetryPass` |
| `FeedCursor.Context` and `ConnectionHandler.Services` were reached through | Constructor arguments, and `FeedCursorFactory` |
| Second jobs in BoundSchema, SqliteDialect and Migration | `ForeignKeyBinder`; `OrphanScanner` and `RollbackTriggers`; `TableSetMigration` |
| Second jobs in ChangeFeed, SchemaBuilder, CatalogReader and LayoutHistory | `FeedFailureReporter`, `TableValidator`, `InitialValues`, `TypeWidening` |
| The release contained the benchmark harness | The demo and its workload have their own module. Only a checkout's launcher adds the harness. |
| Options declared twice | `RunLocations`, `RemoteSourceOption` |
| Written more than once: single-row queries, loading SQL, savepoint rollbacks, orphan errors, a temporary file, parsing a value, and the harness's result file, `sync` and exactness check | One method each |
| An unused method, record component and parameter | Deleted |
| `dark-office`, `take-back`, and "held" for rows that are merely in a slice | `offline-office`, delete, member |
| A patch of `tools/planted-bugs` no longer applied | `bin/check-scripts` checks all of them |
| The wire format had changed under the same version, and a migration kept a table's updates on the heap | Version 3; a temporary file |
| No map of the directories, and no index of this journal | The layout in contributing.md, and [README.md](README.md) |

`store` and `closure` needed no restructuring. No plumbing was replaced by a library. The candidates, such as an edit
distance, strongly connected components and a Bloom filter, have 15 to 50 lines each and would add a dependency.

## Open findings

- The release contains the testkit, with the fault test. The demo needs its cluster, its oracle and embedded PostgreSQL.
- `Dialect` has about 30 methods, for transactions, bulk mode, staging and errors. Several are empty for one database.
- `ledger` has about 30 classes for three jobs: the log, plans and comparisons. `Ledger` is the entry to all three.
- TableGraph both queues a batch's writes and links rows, and other classes of `closure` read its fields directly.
- SpoolFile has its own checksummed blocks beside `ChecksummedBlocks`, because it is read while it is appended to.
- Office's session listener also delays acknowledgements while the machine is contended.
- The harness's `Product`, `RelayHost` and `OfficeHost` overlap with the testkit's `LocalCluster`.
- SQL, HTML and the Windows launcher have no formatter or linter.
- A relay's main thread takes 2 to 3 s of CPU to start, which is the largest single cost of the system tests. The
  relay module's tests were not shortened; the simulation is the longest.

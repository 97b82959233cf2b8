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

## Third review

A model with no prior knowledge compared the redesigned code with release 0.1.0 (0a2237c). It read the classes that the tables
below name, and the simulation's checker. The rest was only searched, for repeated lines, unreferenced members, needless `public`
and method names without a verb.

### Mechanisms

| Ways to | 0a2237c | Now |
|---|---|---|
| Update an office (`DeliveryPlanner`) | 7: recent batches, the membership log, a full comparison, a partial one, an audit's repair, a resumed transfer, and the difference between two stores | 6: the difference between two stores is gone. The six draw on three sources: window, log and comparison. |
| Change a definition (`FeedCursor`) | 6: new indexes, a rename, a re-evaluated predicate, converted and copied columns, a rebuild with a stored difference, and a rebuild with comparisons | 3: new indexes, a preparation and its activation, and a rebuild if the catalog or the offices table's key is another |
| Apply a delivery (`ApplyStrategy`) | 6: bulk, direct, migrating, checked, immediate, scanned | 6: page merge, bulk, direct, and three levels that isolate refused rows. Migrating is gone, and the page merge is new. |

Only definition changes became much simpler. Applying has as many ways as before, but one selector and one list of fallbacks.

### Structure

| Aspect | 0a2237c | Now | Goal met |
|---|---|---|---|
| Packages | 172 of 416 product files public; largest package 35 files | 320 of 742 public. `store`, `ledger`, `capture` and `office.apply` have subpackages. `rules` has 56 files, and `sqlitefile`, `closure` and `capture` have over 40. | No |
| Decisions | Null, false and an empty `BitSet` | Sealed `LeafAction`, `ApplyStrategy` and `Reconciliation.Scope`. `Ledger` still returns null or false when it cannot catch up. | Partly |
| State | `isWriteLocked()` as state; shared fields in the graph | Explicit states in `SliceStore`, `FeedCursor` and `Preparation`. `TableGraph`, `Layer` and `Edge` still expose fields. | Partly |
| Interfaces | `Dialect` had 36 methods; private methods of the driver were called | 15 methods, half of which return a narrow interface; only public ones are called | Yes |
| Simulation | Its own feed and office database | [The production code](simulation-production-code.md), except for PostgreSQL offices | Yes |
| Names | Five terms for comparing | Three, which the architecture page defines. Reconciliation and audit stay, because operators see them. | Yes |
| Explanations | Compressed | Four comments were rewritten. The others were not read systematically. | Unknown |

### Fixes

| Finding | Fix |
|---|---|
| The release contained the fault test | The `fault-test` module. The demo ran from the archive without it. |
| Inspection and inventory; `Mirror`, `Storage`, `Work`, `CredentialMirror` | Comparison; `SliceStore`, `StoreResources`, `DeliveryWork`, `CredentialSynchronizer` |
| `capture` had 73 files and `ledger` 37 | `capture.feed`; `ledger.window`, `ledger.compare` and `ledger.plan` |
| `PendingChanges` also encoded its Bloom filter | `ChangeFilter` |
| A test's port was probed before it was reserved, so a concurrent probe could make its owner's bind fail | The reservation comes first. |

Each split makes classes public. Dividing `capture` into catalog, journal, feed and installation would have opened 25 and made
a cycle, so only the feed was separated, for 15. Dividing `ledger` opened 7. Moving the planner and the slice queries out of
`rules` would have opened 9 to move 10, so it stays flat.

No unreferenced method was found. Of 359 pairs of similar passages, the 45 longest were listed, and the three most suspect in
product code were read. Two are accessors of an interface. In the third, the simulation repeats ten lines of `RulesCompiler`. None was merged.

### The simulation's checker

Each correction in [simulation-production-code.md](simulation-production-code.md) accepts more states. Five accepted too many.

| Correction | It accepted | It now accepts |
|---|---|---|
| A table inherits the rows of another by name | The delete of any key, which could hide a leak (P6) | Keys that the office itself reported |
| A declared parent arrives in an appended part | Any child of a pending parent, in a resumed transfer | A child that arrived before a change of that parent |
| The first of two versions is stored | Any version of a repeated key | A version that the delivery had before its last |
| A removed table retains its parents | Any parked or held row too | Retained rows |
| A restore undoes an acceptance | A move to any history | A move to an ancestor or descendant of the accepted head |
| A held row has its earlier pending version | That one version, as a retry would write it | The same |
| A returning table keeps its refused deletes | Rows that the office once held in that table, for the rest of the run | The same |
| An erasure ends an audit | One error message, after an erasure | The same |

The checker also missed a child of a pending parent if another of its references had no parent at the source. It now checks each
reference separately.

With these limits, 257 runs passed: seeds 0 to 199, and 57 that earlier failures had been traced with. The 10,000 were not run again.

Seeds cannot pin the rare bugs, because any change to the generator changes every seed. `PendingTableTest`, `PreparationTest` and
`FailedPreparationTest` test five of them directly, and each test failed with its fix reverted.

## Open findings

- The release contains the testkit's `TcpProxy`, because the demo's `LocalCluster` refers to it.
- `DeliveryLoop` has over 550 lines, and sequences both comparisons and transfers.
- Seed 12 of the simulation does not replay exactly: 3 of 30 runs had another trace hash, and all passed. The cause is unknown.
- TableGraph both queues a batch's writes and links rows, and other classes of `closure` read its fields directly.
- SpoolFile has its own checksummed blocks beside `ChecksummedBlocks`, because it is read while it is appended to.
- Office's session listener also delays acknowledgements while the machine is contended.
- The harness's `Product`, `RelayHost` and `OfficeHost` overlap with the testkit's `LocalCluster`.
- SQL, HTML and the Windows launcher have no formatter or linter.
- A relay's main thread takes 2 to 3 s of CPU to start, which is the largest single cost of the system tests. The
  relay module's tests were not shortened; the simulation is the longest.

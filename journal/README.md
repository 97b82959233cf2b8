# Journal

Each entry records one decision or investigation: the problem, the options with their measurements, and what failed.
Its figures describe the code of that time. The [manual](../README.md#manual) describes the present product, and
[performance.md](../docs/performance.md) has the current figures.
[guarantees.md](../docs/guarantees.md) defines the promises P1 to P8.

## Source and capture

- [Measurements that the design started from](starting-measurements.md)
- [Capture format: row images or keys](capture-format.md)
- [Statement triggers, packs and omitted values](statement-triggers.md)
- [Horizons, catalog states and batch reads](capture-horizons.md)
- [One round trip for a horizon, and large batches](feed-pipelining.md)
- [A bulk transaction through the relay](bulk-transactions.md)
- [One history after a failover of the source](source-failover.md)
- [Lost and pinned journal records](journal-integrity.md)
- [The cost of a transaction that stays open](open-transaction.md)
- [Locking a table for a trigger change](trigger-lock.md)
- [Hiding secrets from pg_read_all_data](source-secrets.md)
- [Credentials through restores and closures](credential-history.md)
- [One control log in place of three merges](control-log.md)
- [Office identity: declared, or else by updates alone](office-identity.md)
- [A restore or a migration](restore-or-migration.md)
- [Wrong answers that stay, and why no fix exists](remaining-wrong-answers.md)
- [Sharing the source with its other users](source-coexistence.md)
- [Compiling rules so that they equal PostgreSQL](rules-compiler.md)
- [Definition changes without a rebuild](definition-changes.md)
- [Changing the key graph from stored rows](incremental-key-graph.md)
- [Names, swaps and records in doubt](names.md)
- [Catalog changes without a copy](catalog-decisions.md)
- [A catalog change among thousands of partitions](many-partitions.md)

## Relay

- [Speed of the store and the closure](store.md)
- [A parallel build and closure](parallel-closure.md)
- [A store of packed blocks and packed arrays](packed-store.md)
- [The closure of a list's move](list-move-closure.md)
- [Unions of unions in a chain of stores](nested-unions.md)
- [Self-references, trees and chains](cyclic-stages.md)
- [A relay's backlog: read ahead, and keep every horizon](journal-backlog.md)
- [A relay's memory](relay-memory.md)
- [A ledger with no state per office](ledger.md)
- [The membership log as bitmaps](membership-bitmaps.md)
- [One scan for a comparison](reconciliation.md)
- [Publishing relay and office state](published-state.md)
- [An office's lag and state](office-lag.md)
- [Office sets and change masks in large fleets](office-sets.md)
- [Audits from maintained digests](slice-digests.md)

## Delivery

- [The cost of a live delivery](live-deliveries.md)
- [Whole rows or changed columns](update-format.md)
- [Shared chunks of referenced parents](shared-parents.md)
- [A move costs its rows once](shared-moves.md)
- [Applying a delivery as it arrives, or spooling it first](streaming-apply.md)
- [Rows of many megabytes](large-rows.md)
- [When an office changes relay](failover.md)
- [TLS: the cipher suite for offices without the C2 compiler](tls.md)
- [Live deliveries to thousands of offices](many-sessions.md)
- [Two releases on one protocol](protocol-versions.md)
- [Pacing large transfers by the uplink's queueing delay](uplink-pacing.md)
- [Fewer bytes for a move](wire-encoding.md)
- [Warming up a relay](warm-up.md)
- [Continuing a transfer on any relay](transfer-progress.md)

## Edges and office writes

- [Feeding an edge](edge-feed.md)
- [The speed of a move, a join and a failover at edges](edge-move.md)
- [What an edge may know and say](edge-trust.md)
- [Moves, read-only roles, and the console of a large fleet](fleet-operations.md)
- [The outbox, its merged views and its upload](outbox.md)
- [Deciding office writes at the source](office-writes-source.md)
- [The cost and the proof of a written reference](write-references.md)

## Office

- [Row identity by proof or declaration](row-identity.md)
- [Applying deliveries, and isolating refused rows](office-apply.md)
- [Saving the local values of removed rows](local-values.md)
- [Local triggers that write replicated values](trigger-guards.md)
- [Unique values that move, and retries of many conflicts](unique-conflicts.md)
- [Numeric, money and other types at offices](value-types.md)
- [SQLite's deferred check on a self-reference](sqlite-self-references.md)
- [Making the SQLite office fast](office-speed.md)
- [Large deliveries at SQLite offices](large-deliveries.md)
- [What remains in a gaining office](gainer-profile.md)
- [Apply strategies, turns, and an office's other costs](apply-strategies.md)
- [Offices in use: local writes and restarts without audits](offices-in-use.md)
- [The page size of a SQLite office](page-size.md)
- [Making the PostgreSQL office fast](postgres-office.md)
- [Telling applications which rows have changed](change-log.md)
- [Class data sharing for offices and commands](jvm-start-up.md)
- [Long numerics in SQLite](long-amounts.md)
- [Keeping what an audit overwrites](overwritten-values.md)

## Benchmarks

- [Benchmark harness](benchmark-harness.md)
- [12,000 single-row transactions a second](single-row-load.md)
- [Baseline](baseline.md)
- [Following the bottleneck on 1,500 offices](fleet.md)
- [The order of large transfers, and where they continue](transfer-order.md)
- [A move's stages at the relay](relay-stages.md)
- [Where a move's time goes](move-stages.md)
- [Not sending an unchanged large value](unchanged-values.md)
- [400 million rows on one machine](full-data.md)
- [The comparison with logical replication](peer.md)
- [Set-up and maintenance operations](breadth.md)
- [The move at full size](full-size-move.md)
- [A chain of 20,000 offices](chain.md)
- [Faults at full size](faults-at-scale.md)

## SQLite's pages

- [Merging sorted changes into SQLite's b-trees](btree-merge.md)
- [Deliveries as page merges](page-merge.md)
- [Fewer passes in a page merge](merge-passes.md)
- [Storing large SQLite tables in arrival order](arrival-order.md)
- [Checkpoints on a shared machine](shared-checkpoints.md)
- [Appending to SQLite's WAL from Java, and checkpointing it](wal-append.md)
- [Writing merged pages once, without the write lock](direct-writes.md)
- [Running SQL on a merge's uncommitted pages](sql-within-a-merge.md)
- [The CPU time of a merge](merge-cpu.md)
- [How little a merge can cost under C1](merge-floor.md)
- [Merging during the transfer, and what else delays a merge](merge-overlap.md)
- [Protecting an office's database, and testing its durability](office-files.md)

## Rules, migrations and operations

- [Schema changes within a session, and their cost at an office](schema-in-session.md)
- [Refusals inside a migration](migration-refusals.md)
- [Pauses, removal limits and the dry run](operator-controls.md)
- [Declared references and citext keys](declared-references.md)
- [Checking citext keys at the office](citext-orphans.md)
- [Time windows](time-windows.md)
- [Tables without a key](keyless-tables.md)
- [Deep recursion in plan and verify](deep-recursion.md)
- [Pending definitions](pending-definitions.md)
- [Enums and extension types at PostgreSQL offices](office-types.md)
- [When an office was last current](freshness.md)
- [Partitions that another role owns](other-roles-partitions.md)

## Tests and reviews

- [The independent record](independent-record.md)
- [Limits that remain, and why](forced-limits.md)
- [Checks that had been eased, and unexplained failures](restored-checks.md)
- [The fault test met a damaged file of saved pauses](fault-test-damaged-pauses.md)
- [The deterministic simulation](simulation.md)
- [The simulation runs the production feed and apply](simulation-production-code.md)
- [How the fault test knows the right answer](fault-test.md)
- [Soaks](soak.md)
- [Independent audit of the promises](promise-audit.md)
- [Fuzz test of schema and rule changes](migration-fuzz.md)
- [Audit of assumptions](audit-of-assumptions.md)
- [Audit of the manual's caveats](manual-audit.md)
- [Design review](design-review.md)
- [The test suite's CPU time](test-time.md)
- [The upgrade from 0.1.0, and a review against SQLite](upgrade-and-sqlite-review.md)
- [Slicing two applications' schemas from the manual](application-schemas.md)
- [Measuring the release against 0a2237c](release-measurements.md)

## Bugs

[bugs/](bugs/README.md) has the investigations of single bugs.

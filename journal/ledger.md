# A ledger with no state per office

**Problem.** An entry per (office, row) is 6 to 18 billion entries at the target. A queue per office grows while the
office is offline, and belongs to one relay.

**Options.** These were compared by arithmetic, not built.

| Option | Why not |
|---|---|
| A log of all changes, filtered per office | Four days at peak are 4 billion records, and a returning office would scan every other office's history. |
| A log per office | A list that enters 200 offices is written 200 times: 60 million entries for one transaction. |
| Only digests, no log | Right in every case, but each reconnect scans the whole office database, which a 5 s failover cannot afford. |

**Chosen.** Three tiers behind one interface, `DifferenceSink`: batches in memory for 45 s, a log of gains and losses
partitioned by audience, and a digest comparison. Updates and inserts need no log entry, since a row version carries the
horizons at which it was written and at which its key was created. Thirty million updates therefore cost a catch-up
nothing beyond the distinct rows.

**One repair path.** The starting design had a snapshot, a reconciliation and running checksums as three mechanisms.
Here an empty table is a comparison that ends after one round trip, and the audit is a comparison whose output is counted
and not sent. Running checksums were dropped: an office that updates its checksum with each delivery agrees with the relay
even after a hand edit, so it has to scan anyway, and the relay would pay rows × offices to maintain them.

**Pinned view, not live scan.** A transfer reads the store at one horizon through an overlay of the rows that changed
later, and keeps only the addresses of row versions. The key graph is pinned for the seconds that planning takes; only
images are pinned while a slow link drains. The alternative, a live scan followed by a catch-up, would send rows that
were never in the slice at any horizon that the office commits.

**Resumption and P6.** A resumed plan is older than the connection. `ResumeFilter` drops the rows that have left or
changed, and also drops the later delete of a row that was never sent, because the delete would reveal its key.

# Rebuilding on a change of definition

The starting design recopies one table after a schema change. A new foreign key or rule changes the shape of the key
graph, and migrating that graph in place would be a second closure algorithm that runs rarely and is tested least. A relay
instead rebuilds, and offices reconcile, which reuses two paths that every test exercises and still sends each office
only the difference. The price is a pause in deliveries for one cold build, at each migration of a captured table.
[definition-changes.md](definition-changes.md) later limited that to changes of the key graph.

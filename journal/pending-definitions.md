# Pending definitions

## Problem

In 0a2237c a change of the rules or of a foreign key took effect at the next horizon. Every relay then copied the source while no
office got anything: 262 s for a nullable foreign key with 150 million rows.

## Choices

The rejected options were not built, so they have no figures.

| Question | Choice | Rejected |
|---|---|---|
| What stays active once the catalog has changed? | The previous rules with the foreign keys in their bindings, compiled against the current columns. A dropped constraint is followed while its columns and the parent's unique key exist. | A stored compiled definition cannot follow column changes. Activating a dropped key at once stalls deliveries for the build. |
| How does a new table catch up? | It reads the journal by itself every 2 s and stages its changes for the activating batch. | Writing pending tables in every batch needs two sets of table indexes in the decoder and the store. The choice reads the journal twice, and a busy new table makes the activating batch large. |
| Which relays are live? | Those that reported on the preparation within 5 s. No definition is activated in its first second, so that all can report. | The status table includes relays that are rebuilding or whose feed is stuck. |
| When does the timeout start? | When a relay is prepared. It lasts 10 s or that relay's preparation time. | Counted from the change, it can activate a definition that no relay can serve. |
| How is the activation stored? | An update names the definition's id and changes the catalog checksum. Any relay then records the horizon. | Appending the horizon directly would race with polls, which append one every 15 ms. A flag without the id would activate an overtaking change unprepared. |
| What if no relay runs? | The first one to start activates it and prepares from its checkpoint. `init` activates it if no relay has a lease. | Delivering the old rules first sends rows that the operator has already withdrawn. |

A change that cannot wait, a relay that missed the activation and an outdated checkpoint share one path: the same preparation, with no
batches in between. An exclusion cannot wait, because it would keep leaking. Nor can a change that gives one table two layouts.

## Measurements

Ten million rows, 12 offices, 2 relays and 6,000 changes/s, all on one machine with 8 cores.

| Seconds to recover | 0a2237c | Now |
|---|---|---|
| A relay is paused 1 s after a column with a foreign key (`relay-pause-in-change`), alternating runs | 15.4, 16.0, 11.0 | 2.3, 2.7, 2.7 |
| A relay is killed once all offices have that change | 0.3 | 0.7, 0.7 |

The second row was the first guess at the slow failover, and did not reproduce it.

Even a trivial change delayed deliveries by 0.8 s, because no horizon is appended while the catalog is recorded. Fingerprints took two
queries for each table: 220 ms for 90 tables, twice while a definition was pending. Two queries in all take 45 ms. The table has one run
each, and other commits lie between them.

| Relay delay, seconds | Before | After |
|---|---|---|
| Add a column with a foreign key to `customer` | 2.6 | 1.7 |
| Add a rule for `price` | 1.0 | 0.7 |
| Add a table of 625,000 rows | 1.1 | 0.7 |
| Drop, then add the key from `price` to `product` | 3.7, 2.7 | 3.9, 2.8 |

The last change moves about 400,000 rows at an office. It was not profiled.

## Fault tests

The history checker assumed that a foreign key counts from its commit. It now evaluates each combination of rules and foreign keys that
may still be active, and drops the old ones at the first commit after the source has recorded the activation.

With a step every second and 100 faults of relays and their links, `factories` and `clinics` showed no wrong state, but failed on the
warning "Capture is blocked". There were two causes:

- A load that had skipped a locked table was discarded if the definition changed before that table was copied. The lock's holder is
  usually that very migration. The batch that completes the load now changes the definition.
- Two lost races in a row counted as blocked, although the next attempt succeeded. That now takes 30 s. A type that is altered during a
  load still restarts it.

## Left open

A column change restarts the preparation, and with it the copy of new tables. A checkpoint holds no pending state.

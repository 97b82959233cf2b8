# A catalog change among thousands of partitions

## Problem

No horizon is appended between a change of the catalog and the storing of its state. With 3,000 partitions, creating one more delayed every
office by 4.2 s in 0.3.0, and a migration beside 30,000 uncaptured tables by 9 to 13 s. The aims were 0.5 s, and no effect of uncaptured tables.

## The limit

A catalog row has no version that covers its table's partitions, and event triggers need a superuser. So only a visit to each partition's rows shows
which one has changed. The checksum does that through six indexes in 16 to 30 ms, and one change computes it five times: in the poll that notices it,
before and after the compilation, when the relay reuses that compilation, and in the next poll.

## Steps

The first steps were to copy no partition that is empty in the state's snapshot, to reuse the compilation, to cache the parsed state, to filter
names in the server, and to compute a table's checksum once for all its leaves. They were measured only together, at 1.8 to 3.2 s.

The server's statement log and a wall-clock profile of the capture thread then showed 830 ms for a change, on four cores that tests also used. No step had
more than a tenth. The queries were timed in `psql` before and after; the relay's steps are their shares of the profile.

| Step | Before, ms | After, ms |
|---|---|---|
| The reached relations: look for referenced columns only in tables that have a second unique index | 88–132 | 29–39 |
| Their properties: index lookups in place of four scans of `pg_class` | 60–64 | 27–30 |
| Fingerprints: one scan of each partition's columns, not one for each column | 146–148 | 90–98 |
| Key evidence, and the decision for each unchanged partition | about 90 | Skipped |
| The store's search for the rows of the new, empty partition | 10 for 300,000 rows, and linear | Skipped |

The harness started `slicerelay wait` right after the statement, and that JVM was suspected of taking the relay's cores. It now starts later,
which changed nothing measurable on a busy host: 1.5 to 2.2 s before, and 1.5 to 2.6 s after.

## Result

`tools/benchmark bulk`, five rounds each. Source, relay, offices and harness shared four cores, of which the host took 30 to 54%.

| Case | Delay, s | 0.3.0 |
|---|---|---|
| `new-partition` | 1.5–2.6 | 8.4–11.8 |
| `new-partition`, later, while the host took nothing | 0.42–0.63 | 1.01–1.45 |
| `uncaptured-tables` | 0.5–1.0 | Not run |
| `uncaptured-tables --tables 0` | 0.5–1.1 | Not run |

Uncaptured tables no longer matter. A new partition met its aim in one of five rounds on the quiet host. Each partition is still
visited by the checksums, the compilation, the trigger check, the fingerprints and 700 kB of JSON. The next step would be a stored checksum for each
partition, so that only the changed ones are read and stored again. It changes the state's format and the compiler's input, and was not built.

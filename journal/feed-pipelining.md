# One round trip for a horizon, and large batches

## Distant relays

With the source 80 ms away, lag at peak had a median of 0.8 s. A horizon took four round trips: poll, list the horizons, read
their records, and check coverage. Four round trips of peak load are almost 4,096 records, above which the read was repeated by COPY.

The statements are now sent together, in the same order and each with a new snapshot. The poll commits first, so other relays
never wait for the read. The query of the records finds its own snapshots. The horizons are listed before it and after the check
of the journal's markers, and only those in both lists count. That is stricter than the former check of the two ends.

| Source | Round trips for a horizon |
|---|---|
| Busy: the previous poll found a horizon | 1, counted by `JournalTest` |
| Idle | 2. Its polls omit the read, which would lock the segments 50 times a second for nothing. |
| Above 16,384 records or 4 MiB | 3 or more. The complete batches of the first read are used, and COPY reads the others. |

The lag itself was not measured here. The driver silently waits between statements once it has described one with a text result,
which it does for a parameter of unknown type. The test therefore runs beyond the fifth execution, when they become prepared.

## One large transaction

An update of a million rows of eight columns, in seconds of CPU time on the capture thread, whose stages follow one another.
These are single warm runs on a very busy machine, with one office.

| Stage | Before | After | Change | Limit |
|---|---|---|---|---|
| Read and spill | 1.70 | 1.02 | The decoding threads also partition. | PostgreSQL's COPY takes 1.0 s on one core. |
| Reduce and store | 1.61 | 0.67 | Up to eight partitions are reduced ahead. | One thread writes a table's images. |
| Closure and change set | 0.58 | 0.51 | None | |

That is 1.8 times faster, and the target was 4. Reading on four connections was tried in SQL only. One transaction's records have
one index key, so each connection must visit all of them and filter:

| Filter | Source CPU of each connection, s |
|---|---|
| None, on one connection | 0.98, 1.08 |
| A hash of the row's text | 0.77, 0.82 |
| A hash of the tuple id | 0.52 |

The better filter would save 0.5 of the 2.2 s for twice the source's CPU, and needs a lock against a rewrite of the journal between
the scans. It was not adopted. Four times needs that, a store that writes one table on several threads, and deliveries that
continue during the read.

## Ranges of pages, and parallel comparison

Filtering the index scan was the wrong way to divide the read. A scan of a range of tuple ids visits each record once. A sample of at most
256 tuples finds a batch that fills a tenth of the journal, and `ACCESS SHARE` locks keep the records from moving meanwhile.

Three updates of 3 million rows of eight columns, with the source, the relay and one uninvolved office on one 8-core machine. Seconds
from the commit until that office has its own row of the transaction. The last build ran on a second machine of the same type.

| Build | First update of the process | Second | Third |
|---|---|---|---|
| `0a2237c` | 10.8 | 8.4 | 9.8 |
| Ranges of pages on eight connections (1c219fff) | 8.3 | 4.5 | 4.8 |
| Writes compared on all processors, and not linked again if no column of the graph changed (5dc95e70) | 5.3 | 4.0 | 3.8 |

That is 2.4 times faster, and the target was 4. The two new builds ran under the profiler.

| Warm stage | Seconds | Limit |
|---|---|---|
| Read, parse and spill | 1.3 | All cores, shared with PostgreSQL. Both images of each record are parsed. |
| Reduce and store | 2.2 | Reducing hashes every image and key, about 1 µs a row. One thread appends the images. |
| Link and change set | 0.3 | |

**Wrong guess:** that the parallel comparison would save 1.7 s. It saved 0.8; the reduction competes for the same cores.
Not built: spilling an update as one record with its key, so that a key with a single record needs no hashing and no old image.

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

# A bulk transaction through the relay

## Problem

One transaction of 5 million rows delayed an unaffected office by 13 s, with the source and the relay on four cores. The aim is 5 s for 20 million rows on eight, which allows 2 µs of CPU
for a row if all stages are parallel. An update took 6.4 µs at the relay:

| Stage | Seconds | Why |
|---|---|---|
| Read, parse and spill | 4.5 | Parallel |
| Reduce and store | 8 | Each image and key went through a hash map, whose objects the collector copied. One thread appended each row, at about 1 µs. |
| Link and change set | 1, and 4 for inserts | One thread read each inserted row again. |

The partitions of the reduction also destroyed the journal's order, which is about that of the stored rows.

## Options

| Option | Outcome |
|---|---|
| Sorted runs and a merge by key | Not built. With uuid keys, key order is random order in the store, and wide rows need millions of small reads. |
| Only a hash of the old image | Not built. A collision would give a wrong row. |
| **Keep the records in order, and reduce only keys that may be repeated** | A Bloom filter finds those. Its false positives, about 1%, are reduced like any other repeated key. |
| Encode the records on all processors | Not built. The writer would still take a step for each row, and compaction would pack the rows again. |
| **Pack a group with 8 or more writes into its next block at once** | The writer takes one step for 64 rows. A running compaction job notices the replaced block by its address. |
| **Read the links of written rows on all processors** | One task for each table still applies them. |

## Measured

Seconds of delay with 5 million rows, and the relay's CPU time in them. One run each, on four shared cores. The second build also has the journal's packed records.

| | `COPY`, in a cold process | `UPDATE` |
|---|---|---|
| Before | 13.6 | 13.2; 32 CPU-s |
| After | 8.5 | 7.4; 21 CPU-s |

The changes were not measured apart. Two guesses were wrong. Testing the filter while decoding cost a cache miss for each row, 0.3 µs, until the hashes had a loop of their own. And the journal's packs are shuffled within each
chunk of a statement, so two fifths of that update became records, until the writes of a call were collected by group.

## What stands in the way

**The aim is missed.** Of the 21 CPU-s, parsing both images of each record takes 7, comparing with the stored rows 4, packing 2, the compiler 3 and the spill 2. No other step has a tenth.
A transaction that deletes and inserts the same keys is still reduced in partitions, and deletes are applied by one thread.

With row triggers, which write one journal tuple for each row, the relay is about as fast as that of 0.3.0. These are seconds of delay with 3 million rows on four cores that the source shared, one run each:

| | `COPY`, in a cold process | `UPDATE` | One that changes nothing | `DELETE` of half |
|---|---|---|---|---|
| 0.3.0 | 5.5 | 3.7 | 2.5 | 2.3 |
| 0.4.0 | 6.2 | 2.8 | 0.2 | 2.2 |

## A backlog of small batches

`SliceStoreBenchmark` with 30 million rows reached 40,000 changes a second in batches of 250, on a machine that lost a fifth of its CPU to its host. The profile is flat: the stages take 21% of the writer,
linking 19%, storing 18%, maintenance 18%, the change set 10%, and waking the recorder 8%. Each step needs the result of the one before, on structures that the next batch changes.

Batches of 25,000 reached 96,000, with a quarter of the writer's time for each change. So only merged horizons could come near 300,000. They stay rejected for the reason in
[journal-backlog.md](journal-backlog.md): an office or an edge that stopped at a skipped horizon would need a comparison.

After [a cheaper union](list-move-closure.md#a-third-pass-one-array-of-shared-bitmaps), the store alone applies 170,000 changes a second with 386 million rows. A whole relay drained 80,000 in `relay-backlog`, on four shared
cores and with a profiler, while its compiler took three quarters as much CPU as its writer. The writer was busy throughout, and a quarter of its samples were plain cache misses. The aim of 300,000 is missed.

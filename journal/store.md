# Speed of the store and the closure

The closure of a list move is on the critical path of a reassignment, and every other office waits for it.

## Method

`MirrorBenchmark DIRECTORY ROWS OFFICES`, in the relay's tests, generates 18 tables in Finvale's proportions without a
database. `-Dbenchmark.keys=TEXT` or `COMPOSITE` changes the keys. Unlike Finvale, its kinds reference each other, so one
stage is cyclic. A *move* takes a list of 300,000 prices into 200 offices and out of 40, and is timed until live deliveries
can read the batch; a run has eight. *Mixed traffic* is 500,000 changes in batches of 2,000, three times a run.

The machine was an otherwise idle virtual one with 8 AMD EPYC cores and 32 GiB. Equal work varied by up to a factor of two
within a run, and most versions had only one run, so differences under 20% mean little.

## Attempts

The first profile had more than half of the time in loads from the store's arrays: cache and TLB misses.

| Change, each on top of the last | Rows, offices | Move: median (range) | Mixed traffic | Decision |
|---|---|---|---|---|
| First version | 20M, 300 | 1.11 s (0.78–1.62) | 2.6–3.2 s | |
| `ByteBuffer` instead of `MemorySegment` | 20M, 300 | 1.14 s (0.85–1.49) | 2.6–3.3 s | kept, see below |
| Prefetch in groups of 128 rows | 20M, 300 | 1.07 s (0.63–1.20) | 2.5–2.7 s | kept: bulk closure 11.8 to 9.4 s |
| | 20M, 1,500 | 1.67 s (1.32–1.88) | 4.2–4.7 s | |
| Transparent huge pages (`glibc.malloc.hugetlb=1`) | 20M, 300 | 1.05 s (0.69–1.43) | 2.7–2.8 s | dropped: no gain |
| Parallel groups (`GroupEvaluator`) and parallel batch index | 20M, 300 | 0.52 s (0.40–0.63) | 1.9–3.4 s | kept |
| | 20M, 1,500 | 1.09 s (0.87–1.15) | 4.4–4.6 s | |
| Skip a parent that has the new child's office, and the comparison for a row that is already retracted | 20M, 1,500 | 0.84 s (0.79–0.94) | 3.9–5.6 s | first half replaced by the next |
| Add one gained office to the parent without a full union | 20M, 1,500 | 1.01 s (0.82–1.56) | 4.6–5.8 s | no gain alone |
| Pass that gain on to the parent's parents | 20M, 1,500 | 0.78 s (0.71–1.38) | 3.0–3.3 s | kept |
| | 100M, 1,500 | 1.72 s (1.32–2.15) | 4.8–6.2 s | |
| Counters for a parent with more than 40 stored sets, instead of 144 entries | 100M, 1,500 | 0.95 s (0.78–1.26) | 2.8–3.9 s | kept: 0.1 bytes a row more |

- One run of the first version on a busy machine took 3.4 to 5.9 s of CPU for each move, against about 2 s in other runs
  of the same code. The likely cause is that the compiler stopped inlining the var handles behind `MemorySegment`; that
  was not confirmed. No run with buffers has shown it.
- Prefetching was expected to halve the move and gained almost nothing there. These machines seem to limit the rate of
  misses and not only their latency, which is why more cores helped and overlapping did not.
- Twice the cost was one level higher than guessed: not in the products' unions, but in those of their suppliers, brands
  and kinds, each of which read a hundred scattered sets.

## Results

| Rows, offices, keys | Bytes a row | Build, rows/s | Open | Mixed changes/s | Move | 10,000 customers | Children of one product, per second |
|---|---|---|---|---|---|---|---|
| 20M, 300, integer | 47.2 | 1.5M | 0.3 s | 192–331k | 0.46–0.69 s | 0.8 s | 353k |
| 20M, 300, text | 47.0 | 1.2M | 0.4 s | 147–181k | 0.43–0.79 s | 0.8 s | 159k |
| 20M, 300, composite | 47.0 | 1.1M | 0.4 s | 157–169k | 0.43–1.07 s | 0.8 s | 224k |
| 20M, 5,000, integer | 68.3 | 0.9M | 1.7 s | 134–139k | 1.02–1.21 s | 1.5 s | 211k |
| 100M, 1,500, integer | 47.8 | 1.2M | 2.5 s | 129–181k | 0.78–1.26 s | 0.9 s | 270k |

Memory is the store's, after the build, without the Java heap and the page cache. The changes of a run added about one byte
a row, and nine with 5,000 offices. The build includes generating the rows. Opening read from a warm page cache. The
membership log of a move takes another 0.4 to 1.3 s on its own thread.

## What limited this version

[parallel-closure.md](parallel-closure.md) continues from here, and corrects the guess about the rate of misses.

- The build misses 2 million rows/s. Appending images holds one lock, and `Stage.loadSets` and the creation of multisets
  run on one thread. A segment for each loading thread, and `GroupEvaluator` for the load, are the next steps.
- Mixed traffic misses 200,000 changes/s with 1,500 offices or other keys than integers. Look-ups and linking run on one
  thread and are bound by memory.
- In a move, storing the new sets is serial and takes a quarter of the time. Cyclic stages are serial altogether.

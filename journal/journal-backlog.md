# A relay's backlog: read ahead, and keep every horizon

## Problem

T8 asks for 200,000 records/s through capture and closure. [parallel-closure.md](parallel-closure.md) reached 104,000 to 107,000
with Finvale's peak mix and 1,500 offices.

## Method

One 8-core AMD EPYC virtual machine, with the source on it: 40 million rows and 1,500 offices. Its speed drifted, so that equal
code gave 131,000 to 188,000 records/s. Compare only figures of the same round.

- **Replay.** A new relay process without connected offices starts from a checkpoint, and reads 2.4 million records in 9,600
  horizons of 250 records. The time runs from the opened checkpoint until it is ready, and includes JIT compilation. The second
  half alone was up to 23% faster.
- **Scenario.** `tools/benchmark full-data --rows 40000000 --relays 2 --process-offices 2 --loaded-offices 2 --office-stride 750
  --scenarios relay-backlog`: 1.44 million records in 5,900 horizons. Two of the 1,500 offices run, and both were exact.

At the start, the capture thread spent 33% on the stages, 18% on linking, 16% on storing images, 9% on the change set and the
ledger, and 19% on reading, decoding and reducing the journal.

## Attempts

Replay, in thousands of records/s. A quoted name is the commit with that subject.

| Variant | Rounds 1 to 3 | Rounds 4 to 6 | Relay CPU s | Decision |
|---|---|---|---|---|
| Start | 126 / 124 / 119 | 115 / 107 / 112 | 39–44 | |
| A reader thread, with 256 horizons in a read as before | | 135 / 134 / 125 | 37–40 | |
| "Read and decode the next journal batches on another thread": the same with 1,024 | 160 / 138 / 188 | 131 / 134 / 142 | 30–40 | kept |
| That and "Try merging 16 horizons of a backlog into one batch" | 185 / 169 / 222 | | 34–44 | reverted |
| That and "Try spinning helper threads for the steps of small batches", without merging | 151 / 97 / 130 | | 81–95 | reverted |

The reader thread alone gains 12 to 25%. The gain of longer reads, −3 to 14%, is not established; they need no code. Decoding each
small batch on a further thread no longer helped (147 against 148, one pair), and was removed.

Single runs on the starting code, beside its 133: merging 8 horizons gave 150, merging 32 gave 172, and transparent huge pages 139.

| Scenario, three alternating pairs | Records/s |
|---|---|
| Without the kept commit | 119,000 / 112,000 / 96,000 |
| With it | 131,000 / 141,000 / 107,000, and 115,000 with a profiler |

## Why merging is rejected

The guess was that batches of 4,000 records would use all cores. They gain 16 to 22%. In the profile of 32 merged horizons, the
capture thread itself still did most of the work: it updates the parents of linked rows alone, and collects and indexes a change set
alone below 4,096 entries in a task.

The cost is that the relay never knows the slices at a skipped horizon. An office that another relay left there needs a
reconciliation instead of a catch-up from the membership log. If a network outage coincides with a relay's crash, that is a third of
the fleet at once, for a gain that still missed the target in two runs of three.

These runs also approximate a source that really writes 200,000 records/s, whose horizons would have 3,000 to 4,000 records.

## Why spinning is rejected

Waking a thread costs about 90 µs, so helpers spun for 0.5 ms after each step, with a thread for every 32 rows. That was slower in
every round, at more than twice the CPU. The wake-up is therefore not the only cost of dividing 250 records. This variant was not
profiled.

## What limits it

T8 is still missed for this mix. In the scenario, the capture thread now spends 96% of its time in the commit: 39% on the stages,
20% on storing images, 18% on linking, 9% on the change set and 8% on the ledger. Collector pauses are 3% of the time. In the
replay, the reader thread is busy for 30%.

Loops that only load from memory, in `Prefetcher` and `HashChains.findFirstIds`, are 31%. No other method reaches 5%, so these
were not tried: a lazy `ChangeIndex` (4%), waking the ledger's thread less often (3%), and writing images on another thread (2 to 3%).
A backlog is read at nine to twelve times the peak rate.

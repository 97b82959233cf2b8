# Warming up a relay

## Problem

A relay's first move took 1 s longer than later ones on the fleet. With 12 million rows and 500 checksum-only clients on four cores, it took 12.1 s against 7.1 and 6.9 s.
The JIT compiler used 10 of the relay's 25 CPU-s in it, and the closure ran in profiled code for twice its usual time. Live traffic does not warm that code, because small batches take other
branches, stay on one thread, and share no sorted rows.

## Options

| Option | Outcome |
|---|---|
| An AOT cache with method profiles | Not built. It needs a training run of the same kind at build time, is tied to the JDK that made it, and leaves the compiler's work to each process. |
| A rehearsal on the real store | Not built. The closure cannot run without changing the store. |
| **Twelve moves in a generated store of 320,000 rows** | Chosen. It has the real number of offices, which decides how sets are stored. |

## Measured

`MoveBenchmark` on 30 million rows of another schema than the warm-up's. One process each, on a machine that lost a quarter of its CPU to its host. Wall time, and CPU time without the compiler, in seconds:

| | Closure | Plans | Chunks |
|---|---|---|---|
| First move, cold | 5.6; 7.5 | 1.9; 1.4 | 2.7; 3.6 |
| First move after the warm-up | 2.4; 3.4 | 0.9; 0.9 | 1.3; 2.2 |
| Second move of either process | 2.0–2.2; 3.2 | 0.6–0.7; 0.5–0.6 | 1.4–1.5; 2.2 |

The warm-up took 32 CPU-s there, most of it the compiler's. So it runs only beside a store of 5 million rows, and each of its moves waits up to 5 s for the compiler to be idle.
It does not cover sessions and TLS, which live traffic warms.

## The first seconds with 5,000 sessions

Lag was seconds for 20 to 30 s after a start. Profiled code took 2,600 µs for a delivery where optimized code takes 115, and the optimizing compiler shared the saturated cores.
`ConnectedOfficesBenchmark` with 20 million rows, whose clients share the four cores; one run each:

| JVM options | Lag p99 in each 10 s, s | Compiler, s | A delivery in the fourth interval, µs |
|---|---|---|---|
| Default | 5.5, 10.3, 10.2, 0.53 | 78 | 114 |
| Lower thresholds, and unprofiled code while the compiler has a queue | 6.3, 4.5, 0.59, 0.39 | 78 | 105 |
| Only the first compiler | 4.8, 7.9, 10.7, 7.8 | 3 | 1,877, because it never recovers |
| **`FreqInlineSize=80`, `InlineSmallCode=800`, `MaxInlineLevel=6`** | 2.5, 0.69, 0.51, 0.49 | 34 | 115 |

I expected less inlining to slow the closure and the encoders. In two alternating pairs of `MoveBenchmark`, third and fourth moves took 2.1–2.4 CPU-s for the closure and 2.0–2.2 for the chunks, against 2.0–2.3 and 2.0–2.3.
The first move, without a warm-up, took 8.9 and 9.3 CPU-s in all, against 10.9 and 11.0.

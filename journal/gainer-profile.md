# What remains in a gaining office

## Problem

A move is limited by the CPU time of its gainers. This entry continues [large-deliveries.md](large-deliveries.md) in search of
any change worth 5%. **None was adopted.**

## A real process

`perf record -a` for 40 s of `fleet --rows 30000000 --office-stride 16`, with every role on one 8-core AMD EPYC virtual machine.
The mean of 11 gainers in one move is 4,780 ms, of which live deliveries before and after it take about 600.

| Part | ms |
|---|---|
| SQLite | 2,120 |
| The kernel, for the office's own threads | 1,220 |
| libc | 260 |
| A checkpoint of the preceding large delivery | 290 |
| JNI, the driver and the JVM's runtime | 260 |
| Decoding and conversion | 165 |
| TLS | 115 |
| Compiler | 100 |
| Garbage collection | 65 |
| Interpreter | 35 |
| Zstandard | 25 |
| Other | 125 |

Allocating fresh pages is 490 ms of the kernel and checkpoint rows. The guess that real processes repeat work, or stay in the
interpreter, was wrong.

## Replays

A saved office file receives its 217,000 products and 300,000 prices again. One replay of 2,540 ms divides into product inserts
415, price inserts 677, four index builds 985, validation 190, the commit 142, and smaller steps.

**Alternating runs could not resolve 5%**: one build took 1,710 to 3,230 ms of CPU. So all variants of a series were pinned to the
same core at the same time, on each of four cores, and each JVM's first replay was discarded. Two copies of one build then differed
by under 1%.

| First series, 8 runs | CPU, ms | Why not |
|---|---|---|
| Unchanged | 2,685 (2,590–2,950) | |
| Unchanged again | 2,705 (2,610–3,000) | |
| Prices fully sorted, instead of in 318 runs of consecutive keys | 2,680 (2,550–2,930) | no gain |
| 256 parameters per statement | 2,760 (2,650–3,040) | slower |
| A cache of 0.5 MiB | 2,710 (2,530–2,920) | no gain |
| `-XX:+UseSystemMemoryBarrier` | 2,665 (2,550–2,950) | no gain |
| `-XX:C1MaxInlineSize=120` | 2,910 (2,860–3,310) | slower, and 11 MiB more |
| Pages of 4 KiB | 2,565 (2,110–2,710) | 58% more live writes; see [page-size.md](page-size.md) |
| SQLite 3.53.2 from GCC 12, `-Os` | 2,570 (2,250–2,740) | see below |

| Second series, 12 runs | CPU, ms | Why not |
|---|---|---|
| Unchanged | 2,530 (2,400–3,280) | |
| 4,096 parameters per statement | 2,570 (2,430–3,360) | no gain |
| A cache of 4 MiB for inserts, and 1 MiB for sorts | 2,530 (2,410–3,240) | no gain |
| `mmap_size` above the file's size | 2,515 (2,410–3,210) | no gain, and 36 MiB more |
| C2 | 2,915 (2,660–3,520) | slower, and 31 MiB more |
| SQLite 3.53.2 from GCC 12, `-O2` | 2,345 (2,160–2,710) | see below |
| The same, profile-guided, and trained on this gainer and a loser | 2,145 (2,060–2,660) | see below |

**A native build of our own is the largest remaining gain**: 7%, or 15% with a profile, which is an upper bound because it was
trained on the measured delivery. It would put a C toolchain for each platform into a build that needs only Maven, and replace
the driver's tested binaries.

**Native TLS** would save about 3% of a real gainer. Encrypting 11 MB in records of 16 KiB, three alternating runs on a busy machine:

| Provider | First pass, ms | Later passes, ms | Resident MiB |
|---|---|---|---|
| The JDK, ChaCha20 | 82–128 | 65–112 | 55 |
| Conscrypt 2.9.0, AES-GCM | 8–9 | 1–3 | 58 |
| Amazon Corretto Crypto Provider 2.5.0, AES-GCM | 15–18 | 2–3 | 61 |

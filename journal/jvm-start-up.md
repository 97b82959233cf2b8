# Class data sharing for offices and commands

Hundreds of offices may start on one machine, and scripts run many short commands. Would an application CDS archive pay?

Three alternating runs of each variant on a shared 8-core machine with a load average above 15, so the table gives CPU
time and not wall time. The office loads 20,000 Pagila rows into an empty SQLite file. Each archive (30 MB) was dumped
from the class list of the same workload, which is the best case.

| Variant | Office CPU until its first commit | Office peak RSS | of it private | `status` CPU |
|---|---|---|---|---|
| The JDK's default archive | 1.71–2.13 s | 80 MiB | 55–56 MiB | 1.67–1.88 s |
| Application archive | 1.31–1.68 s | 79 MiB | 52 MiB | 1.13–1.27 s |
| The same with `-XX:ArchiveRelocationMode=0` | 1.40–1.61 s | 79–80 MiB | 41–42 MiB | 0.92–1.12 s |

The expected drop in resident memory did not appear: mapped classes count as much as loaded ones. The gain is about half
a second of CPU per process. Private memory falls notably only without relocation, which gives up address randomization
of the archive.

Not adopted. The class list needs a training run against a live source and relay, and the archive is valid only for one
JDK build and the jars' modification times, so every installation would have to generate it in a writable directory.
An installation can still pass its own through `SLICERELAY_JAVA_OPTS`.

## With the page merge, start-up is half of the fleet's first load

An office machine spends its first 68 s starting 187 JVMs. One office with 16,000 rows in 66 tables, on an otherwise quiet machine:

| CPU milliseconds until the first commit | Empty file | Restart | Of the first, in the C1 compiler |
|---|---|---|---|
| Default | 2,270–2,330 | 1,680 | 840–880 |
| `CompileThresholdScaling=1` | 2,170–2,420 | 1,690 | 640–710 |
| Application archive | 1,910–2,170 | 1,210 | 760–860 |
| The same with `AOTClassLinking` | 1,860–1,980 | 1,170 | 760–790 |

The best archive saves a sixth of a first start, so a tenth of that load. Still not adopted.

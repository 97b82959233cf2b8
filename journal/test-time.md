# The test suite's CPU time

`.ci/run` took 18.7 minutes and 104 CPU-minutes on 8 cores, against a limit of 20 minutes. The system tests took 11 of them.

## Where the time goes

CPU seconds of 15 system tests in three classes, sampled for each process and thread:

| Process | Count | CPU seconds |
|---|---|---|
| Relays | 12 or more | about 115 |
| Offices | 37 or more | about 120 |
| PostgreSQL | 1 | 66 |
| The test JVM | 1 | 28 |
| Short commands | 11 | 22 |

The first guess, short commands, was wrong: most of them already run inside the test JVM. So was `initdb`, since all but six
classes share a server.

## Options

One run each, on a busy machine.

| Option | CPU seconds, before and after | Adopted |
|---|---|---|
| No C2, and the serial collector, in test JVMs | 91 and 55, for six classes of module tests | Yes |
| No C2 in the nodes of the demo, benchmark and fault tests, as in the other system tests | Not timed alone | Yes |
| A static class data archive, dumped from class lists in 10 s | 28.6 and 24.7, for the nodes and commands of two tests | No: it needs a training run for each build |
| The archive, and compilation thresholds eight times as high | 28.6 and 22.6 | No: the interpreter takes most of what C1 saves, and a long test loses |
| The archive with `AOTClassLinking` | 28.6 and 24.1 with those thresholds. An office did not start with its own heap size. | No |
| No bytecode verification; less inlining in C1 | No change in a short command | No |

The relay's tests also waited for the office's, 3 minutes, only because the simulation needs both. It now has its own module.

The class lists showed that each relay loaded 612 classes of Bouncy Castle, from a signed JAR. Netty's `SslContextBuilder`
initializes that provider whenever it is on the class path. `TlsContexts` now builds the JDK's context itself.

## On 32 cores

With 0.3.0, `bin/test` left most of 32 cores idle for its first six minutes. Error Prone compiled `office` and `relay` on one core each for two minutes,
the later modules waited for that, and the simulation ran 300 seeds on three threads.

| Change | Effect |
|---|---|
| The static checks run in a second Maven process, beside tests that are built without them | The module tests end after 3.4 minutes instead of 6.7. The earlier run shared the machine with other work. |
| Four Maven threads and six simulation threads from 16 cores on | The simulation takes 5.5 minutes instead of 8.6, and ends before the system tests. |
| The optional tests and those of PostgreSQL 18 run at once | Not timed alone |
| Temporary files are deleted in parallel | Surefire had killed the system tests' JVM after 30 s of deleting the shared server's databases. |

The system tests keep all cores busy for six minutes, so only less CPU time can shorten them further.

At this parallelism, process ids wrap in about a minute. A relay of `CommandsTest` died without a message in the second in which `GettingStartedTest` ended.
That test signalled `jobs -p`, which also lists jobs that have exited. The first experiment seemed to refute that, because bash forgets a job that a signal has ended.

# The deterministic simulation

Faults on real processes cost seconds each and cannot be replayed. The rare orderings, such as a link that breaks between
an audit and its repair, need hundreds of thousands of tries.

This entry describes the first version. It has since been [changed to run the production feed and apply](simulation-production-code.md).

## Design

`SimulationTest`, in the relay's tests, runs the production store, closure, ledger, sessions and codecs of one to three
relays, and the `OfficeSession` and spool of up to four offices, on one thread with a simulated clock. Relay directories are
real files. A seed chooses the schema, the rules, all limits, the kinds of fault and every delay. A run has 40 simulated
seconds of writes and faults, up to 60 to converge, and an idle hour after which no horizon may be pinned.

`PromiseChecker` checks P6 on each decoded message, P1, P2 and P4 on each commit, and P3 at the end. Slices come from
`ReferenceEvaluator`, which shares no logic with the closure. A session failure without a damaged disk fails the seed,
because a reconnect would otherwise hide it. The default 300 seeds must reach every `CoveragePoint`.

```
mvn -pl relay -am test -Dtest=SimulationTest -Dsimulation.seeds=10000
mvn -pl relay -am test -Dtest='SimulationTest#promises*' -Dsimulation.firstSeed=42 -Dsimulation.seeds=1 -Dsimulation.trace
```

Models replace the source and its feed, the office database, the choice of relay and the transport. Refused rows, the
streaming apply and TLS are therefore not covered. Tasks run to their end, so races inside a task are not
covered either; `ConcurrentCatchUpTest` uses real threads for the most important one.

## Bugs

| Found by | Bug | Fix |
|---|---|---|
| Reading; reproduced by `ConcurrentCatchUpTest` | The write lock was released before the membership log had the batch. A concurrent catch-up skipped gains and take-backs. | A catch-up waits until the log has its horizon. |
| Reading; reproduced by 2 of 1,000 seeds once offices could forget their position | A plan made for one database without a position was continued for another, which then committed a wrong slice. | A special case, later replaced by the last fix below. |
| 2 of the first 1,000 seeds | A repair does not move the position, so it was sent again after a lost acknowledgement, with keys that the office no longer held. | The same. |
| Reading; 1 of 1,000 seeds then failed P3 without routine audits | A link that broke between an audit and its repair lost the office's audit request. | The office repeats the request unless a commit followed the inspection. |
| 2 of 1,000 seeds | `verify` without `--repair` cleared the audit request and left the difference. | Every audit that finds a difference leads to a repair. `--repair` waits for it. |
| 1 of 20,004 seeds | A comparison that continued on a new connection cleared the request for a row edited after it had begun. | Only an inspection that starts with whole tables clears the request. |
| 1 of 10,002 seeds | A plan made for an edited database was sent again after that file was replaced by a backup at the same position. | A reconciliation has one id for its inspections and its transfer, and continues only if Hello names it. |

The first 100 seeds passed but said little about catch-ups: offices were created and deleted so often that there were nine
reconciliations for each catch-up. Three quarters of the seeds now touch the offices table rarely or never.

## Planted bugs

| Bug | Failing seeds of 300 | Check |
|---|---|---|
| A catch-up sends no take-backs | 219 | P2, P4 |
| An office is admitted before the relay confirms that it is current | 145 | P6 |
| A resumed plan is not filtered | 145 | P6 |
| A view ignores later batches | 82 | P2, P4 |
| The delete of a row that was never sent is kept | 81 | P6 |
| A cancelled audit keeps its view | 64 | pinned horizons |
| The log ignores a batch of several horizons | 8 | P2, P4 |
| A row that left and came back during a resume is not sent again | 2 | P2, P4 |

## Runs

Seeds 0 to 10,001 passed after the first five fixes. Seeds 10,002 to 20,003 found the last two bugs, in two runs. All
20,004 then passed. A run of 10,002 takes five minutes on 8 cores, and holds about 257,000 live deliveries, 16,000
catch-ups, 61,000 reconciliations, 48,000 resumed transfers, 31,000 spilled plans and 1,400 damaged stores.

Seeds 0 to 9,999 passed again after the last refactorings, on commit cf4daa5.

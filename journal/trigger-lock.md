# Locking a table for a trigger change

## Problem

`ENABLE TRIGGER ALL` leaves the capture trigger inactive in replica sessions, so a relay must restore it, which needs a lock
that conflicts with writers. In one run of `factories` on PostgreSQL 18, a relay failed to get it for 3 s and reported capture as
blocked. There were three defects:

- An attempt succeeds only if every open writer ends within its timeout. The timeouts were 25, 50, … 250 ms with an exponential
  backoff, so most of the 3 s went to attempts that were too short, and to pauses unrelated to the writers.
- Transactions that overlap and last longer than 250 ms starved the change for ever. Under four writers with transactions of
  800 ms, `init` was still waiting when it was stopped after 29 s.
- An attempt held `SHARE UPDATE EXCLUSIVE` while it waited. A writer that then ran `TRUNCATE` on the table failed at once with
  "deadlock detected". This was found by reading, and then reproduced.

## Decision

No method gets the lock without delaying new writers until the open ones have ended. So the delay is kept as short as works:

- Each attempt waits 250 ms, and the next follows as soon as the transactions that defeated it have ended.
- After 10 s, attempts wait 1.25 times the observed length of those transactions, up to 3 s. A single long transaction does
  not raise the timeout. Half of the lowest visible `lock_timeout` or `statement_timeout` caps it.
- An attempt holds no lock while it waits for the table. Waits for its partitions end before any session's deadlock check.
- A relay reports a failure after 30 s instead of 3, which leaves the longer attempts time to work. `status` shows the missing trigger at once.

A writer that sets a short `lock_timeout` in its own session can still time out during the longer attempts. The alternative is
that capture never resumes.

## Result

`factories` with only the step that disables and enables the triggers, every 15 s, `--rate 60`, no faults, PostgreSQL 18. Three
runs at once on 8 cores did not reproduce the failure (at most 2.1 s). Six at once, three of each version at a load average of 70, did:

| | Restorations timed | Longest time without the trigger | Over 10 s | Warnings |
|---|---|---|---|---|
| Before | 47 | 31.6 s | 6 | 70 |
| After | 51 | 8.5 s | 0 | 0 |

All three runs of the old version failed, and all three of the new one passed. The new retry schedule alone was enough there. `TriggerLockTest` covers the longer attempts.

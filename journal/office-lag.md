# An office's lag and state

## Problem

Lag was the age of the next horizon in the relay's memory or, once that had been evicted, the time between the office's
horizon and the head. Neither is an age: on a quiet source the second is constant, and while capture is paused there is no
next horizon. A failing office is between connections most of the time, so `wait` and `verify` skipped it.

One script ran against 0.1.0 and this design, with real processes and PostgreSQL under libfaketime:

| Input | 0.1.0 | Now |
|---|---|---|
| An office's file is locked; 56 s after a commit | lag 13.9 s, `verify` exits 0 | lag 56.2 s, `verify` exits 1 |
| Two processes with one office id | `live` | `duplicated` |
| The source's clock steps back 10 minutes | relay `down`; `wait`, `verify` and `ledger` exit 1 | no effect, nor after a step of 20 minutes forward |

## Lag

Only the chosen option was built.

| Option | Result |
|---|---|
| A time in each change record | It costs every writer, and is the statement's time, not the commit's. The journal is reclaimed long before a dark office returns. |
| `track_commit_timestamp` | It needs a restart of the source. |
| The creation time of the next horizon | Horizons are pruned within minutes, and none exists while capture is paused. |
| The creation time of the office's own horizon | After a quiet hour, a change one second old shows as an hour. Kept as the bound when nothing else is known. |
| **The last confirmation of the office's horizon** | Chosen. Relays already confirm their head every 10 to 20 ms, and the next change committed after the last confirmation. |

The publisher samples confirmations every 200 ms on the monotonic clock, and keeps one time for each office (`LagTracker`).
It keeps doing so after the office has disconnected, and moves the office's horizon over batches that have no row for it.
Such a row in `office_state` says "up to date while this relay runs", so it costs no write until the office falls behind.
A new session, on any relay, starts from the stored row. Below one second the session's own measure is more exact, and is used.

With no current relay nobody observes commits, and lag is an upper bound.

## Running offices

An office that fails waits up to 30 s before it reconnects, so it counts as running for 40 s after its last attempt. Keeping
its connection open would show its death sooner, but needs a second way to restart a delivery.

A wrong guess: that a failing office always reports its error in its next Hello. Hello needs the position from the
database, so an office whose PostgreSQL was down sent nothing. It now sends a Hello with only the error. An office with an
older protocol takes the same path, because the id and the secret come first in every version.

A count of evictions would mistake a link that drops often for a duplicate. Hello has a process id instead: the sequence
A, B, A cannot come from restarts. Duplicates on two relays never evict each other, and show as two sessions with heartbeats.

## The source's clock

`backend_start <= updated_at` guarded against a reused process id, and is false after a backward step. The row now stores
`backend_start`, and the test is equality. A publisher that sees a step rewrites its rows.

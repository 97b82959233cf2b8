# Credentials through restores and closures

## Problem

Credentials live in the source, so a failover or a restore takes changes back. A revoked office received rows again, and
every office that had stored a rotated token was locked out. Relays had seen those changes, but replaced their copy at
each read. Separately, a token outlived its office's row, and served the next office with that id.

## What relays keep

Only the last option was built, so the others have no figures.

| Option | Result |
|---|---|
| Treat a row that disappears as revoked | A token created after the backup disappears too, and could never be restored. |
| Keep the copy with the higher revision number | The restored source counts again from the backup, and changes made there would be lost. |
| Order changes by time | A restored server may have another clock. |
| **A revocation row for each removal, and a merge for each token** | A row that is missing without a revocation was lost. |

Revocations form a set that only grows, so relays with different disks converge through the source, in any order. They are
written back at once: a promoted standby can lack one without anything that needs `accept-history`. Tokens and private
keys are written only after that command, because the database may be a staging copy.

Two cases needed more than the set:

- `token revoke --office` on the restored source cannot name a token that only a relay remembers. It records the office id,
  and a relay that reads such a row for the first time ends that office's lost tokens.
- A relay with an empty disk would call a rotated token unknown, and the office would exit. A relay that is ahead of the
  source sets a flag there, which makes the others answer with a retriable error. `status` shows the same flag.

## Suspension

Relays record an office's absence from their own stores, with the horizon, so that one that lags cannot undo it. A query of
the offices table would take locks on a user's table every second, and a trigger would make writers update a shared row.
The price is that an absence is counted from the first horizon that shows it.

A token gives no rows from the moment that the absence is recorded. When the row returns, one statement in the source
decides between clearing the mark and suspending. Checking the age only then, with a token that was still unrestricted,
would race with the delivery of the new office's rows.

A suspended token empties an office whose slice is not empty. No horizon describes that state, so the delivery commits no
position. Otherwise a catch-up after `token reinstate` would send only the later changes.

## Wrong guess

The first merge took suspensions from the source alone, reasoning that a restore brings the old office's row back. But an
operator who then repeats the lost transactions deletes and inserts that row within minutes, and the old token would
receive the new office's rows. Suspensions and reinstatements are now merged too.

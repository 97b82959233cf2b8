# Keeping what an audit overwrites

## Problem

An application that inserted or edited a replicated row lost that data to the next audit, with no copy. The office cannot simply save every row that a
repair changes: a repair compared the office with the relay's latest slice, so it also held the source's own updates and removals. Copies of
those would raise false alarms, and keep rows that have left the slice.

## Options

| Option | Result |
|---|---|
| Triggers that record each application write | Exact in every case. But in SQLite they would run in each of the office's own statements, and prevent page merges and `DROP COLUMN`. Not built. |
| The relay sends the keys that the audit found, and the office copies them from the audit's snapshot | Misses each write between the audit and the repair. Not built. |
| The repair compares with the slice at the office's own position | Chosen. Every difference is then the office's. |

The relay detaches that view before it asks, because a revoked view could not be opened again. That costs one scan for each repair. `Commit` gives the
number of chunks that belong to the repair, since a resumed transfer appends ordinary changes. The office copies the stored values in the
repair's own transaction, so such a repair uses SQL and no page merge.

## Limits

Two cases have no copy, because the office keeps no previous version with which to tell its own values from the source's:

- The source changes or removes the edited row before the audit.
- The table is compared for another reason first: the office's position is too old, or a migration needs it.

A local column whose name the source has taken is written routinely, so it has a trigger instead, which closes both cases.

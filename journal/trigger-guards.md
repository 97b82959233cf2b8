# Local triggers that write replicated values

## Problem

An office that was made from the source's DDL has the source's triggers. One that counts prices in `product` counted each delivered price twice, and readers saw that until the next audit. Only the written row was read back.

## Options

| Option | Outcome |
|---|---|
| Disable triggers during a delivery | Rejected: they also refuse rows, and maintain local tables and search indexes. |
| Park the row whose trigger writes elsewhere | Rejected: no price would ever arrive. |
| Log the writes and undo them before the commit | Rejected: the undo fires triggers again, and deferred triggers run after it. |
| Discard the writes as they happen | Chosen. The source has run the same trigger, and its result is in the delivery. |

PostgreSQL's guard is a BEFORE row trigger with the condition `pg_trigger_depth() > 0`. It is named so that it fires last, since an `updated_at` trigger would otherwise change the row after it.

SQLite has no trigger depth and cannot assign to `NEW`. Its guards are temporary triggers that ask a function of the connection whether the row is the one being written. They repeat the local part of an update and skip the rest. That inner update cannot fire the same guard again, so a second guard covers it, and a third refuses what remains.

An office without triggers on replicated tables has no guards.

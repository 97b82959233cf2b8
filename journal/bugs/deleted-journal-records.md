# Deleted journal records were skipped

**Found** in the manual, which listed it as a limit. An administrator deleted some records while the relay was down. Offices never got
those changes, and `wait` succeeded.

**Cause.** A segment's marker shows only that the whole segment was emptied.

| Option | Result |
|---|---|
| Revoke `DELETE` and `UPDATE` | No effect on a superuser |
| Watch `n_tup_del` | A crash resets it |
| A trigger that deletes the marker | A deleter with an old snapshot may not see the current marker |
| A trigger that refuses the statement, and names `TRUNCATE` | Chosen |

[The earlier design](../journal-integrity.md) rejected triggers because the migration would wait for writers. It now takes each lock with
`NOWAIT`, and relays add the trigger to a busy segment after writers have left it, about 30 seconds later. They also restore a
dropped one. Someone who disables the trigger can still delete records, which `verify` finds.

**Cost.** Source schema 5. `DELETE` of a whole segment, which used to cause a rebuild, is refused too.

**Test.** `JournalProtectionTest`. Two older tests that delete records on purpose now disable the trigger first.

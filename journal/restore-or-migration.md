# A restore or a migration: wait where the catalog cannot tell

## Problem

A restore whose dump lacks the schema `slicerelay` shows a relay the same catalogs as a migration. Relays looked for sessions named `pg_restore`, for
statements in the form of `pg_dump`, for their locks and their roles. That depended on `application_name`, which `PGAPPNAME` overrides, missed a script that ended
unseen, and stopped the fleet for a foreign key that was dropped beside an unrelated restore.

## Dropped foreign keys

| Rule | Result |
|---|---|
| Every dropped key waits | Sound, but removing a foreign key is among the most common migrations. Not built. |
| It waits if it takes a whole table from the offices | Built first. It stopped five system tests, and the fault scenarios have such a step too: an ordinary migration needed a command. |
| ... and its table has no other foreign key | Misses a restore that is killed between two keys of one table, which hashed names scatter. Not built. |
| **... and no key of the schema has a later name** | `pg_dump --clean` drops keys in the descending order of their names. A later one that remains shows that no restore of the schema has reached this one. |

The last rule needs no session, so it holds for a restore that no relay saw. A test runs prefixes of a real script to check the order. The price is that the key
with the last name needs the declaration.

The remaining key should also be older than the dump. Object ids cannot show that: a restore creates keys in ascending order of their names, so in any database that
was ever restored, every later name is newer, and every removal would wait. That case is left to `pause --all`, as the manual says.

Waiting is cheap, because the previous definition stays active, and a key that returns ends it. The guard against parents that an unchecked key brings used to stop every
office for the second of a switch. It now stops only the offices that would get such a row, since the wait can last until an operator arrives.

## Tables that are created again

A swap needs both tables to exist at once, so it leaves the old table or a rename. Only a rename and a change of the owner update a table's row type. The second also
updates the owner's row in `pg_shdepend` and the TOAST table in the same command, which tells them apart. The earlier test took a restore in one transaction for a swap because of that change.

A restore of the source includes the offices table. So capture waits if that and another table were created again, in place of the threshold of half the tables.

## Known issues that stay

- *A restore loses a pause that no relay saw.* The pause then exists nowhere: the restored source and every relay are byte for byte what they would be without it. `pause` says so when
  no relay has saved it. Pausing the fleet at every `accept-history` would not cover a restore that needs none, as in this issue's test.
- *A restore of some tables*: `pg_restore --clean` of one table runs the statements of a nightly reload, and leaves the same catalog and rows. A wait for the one
  is a wait for the other, and an ordinary migration must need no command.
- *A writable former primary*: [nothing reaches it](bugs/writable-former-primary.md).
- *A second `accept-history`*: after a restart, an unknown lineage may be one that preceded the acceptance, or one that a later restore has lost. Only clocks of different
  histories could order the two, and [a fast one rewound offices](bugs/acceptance-under-fast-clock.md).
- *A switchover that loses no change*: [the promoted server cannot know that a lost horizon was empty](bugs/lost-empty-horizon.md).

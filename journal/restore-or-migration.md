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

Three are [wrong answers](remaining-wrong-answers.md#after-a-restore-or-failover). Two are stalls:

- *A second `accept-history`*: after a restart, an unknown lineage may be one that preceded the acceptance, or one that a later restore has lost. Only clocks of different
  histories could order the two, and [a fast one rewound offices](bugs/acceptance-under-fast-clock.md).
- *A switchover that loses no change*: [the promoted server cannot know that a lost horizon was empty](bugs/lost-empty-horizon.md).

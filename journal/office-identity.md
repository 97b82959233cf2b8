# Office identity: declared, or else by updates alone

## Problem

A token stores an office id, and an id can pass to another branch. 523 lines of PL/pgSQL compared the old and the new row with a score from 0 to 3. Each
counterexample had added a clause, and three known issues showed that it failed in both directions: a reload that reused an id looked like a rename, a
rewrite of two columns stopped the whole fleet, and a restore that undid a rename emptied an office.

## Options

| Option | Result |
|---|---|
| A second trigger on the offices table, which records inserts in the writer's transaction | Exact, but it needs everything that the capture trigger has for swaps, partitions, disabling and removal. Not built. |
| Compare the table's present rows with stored hashes | Small, but it misses a branch that came and went between two reads, whose rows a lagging relay still delivers. Not built. |
| Count each version of a row, as the feed does, and compare inserts with deletes | The counts cancel for A, B, A, so it has the same hole. Not built. |
| **A chain of updates from the known row to every row that arrives** | One rule for deletes, truncation, swaps and rewrites, and independent of the order of records. |

With `identity_column` the chain is not needed: every version must have the known value. The decision is now plain Java (`OfficeStep`), and the source stores
only its result.

The identity is a hash of the row when it first took the id, not a random value. A branch that a restore has lost then has the same identity when it is inserted again,
so its lost token works without a command. It must differ from the previous identity even if the hashes are equal, or an exchange of ids among equal rows would
change nothing.

## What it costs

Every value counts, timestamps too, because a branch table may have no other column. A nightly reload that sets `loaded_at` therefore needs `identity_column`,
which may be the key itself. The old exemption for timestamps also hid that change records have each `timestamptz` in their writer's time zone. They are now
converted to instants before they are hashed.

A rewrite of the key together with another column would pause every office if all columns were compared. Columns that the same migration has altered are left
out, but only if the remaining values are unique. Otherwise the ids could have been exchanged unseen.

## Updates that a restore undoes

A new token copied its office's identity, which an update keeps. An update passed an id to a new branch, a restore undid it, and the new branch's token
received the earlier branch's rows. A lost rename has the same records, so the only proof is that the source's history contains the row for which the token
was created.

| Option | Result |
|---|---|
| A new identity at each `token create` | It pauses the office's other tokens. Not built. |
| The row's digest in the office's entry | Each update of the offices table would write the log, and later updates would pause the token. Not built. |
| Pause the token when a relay returns it | The relay serves it until that write has succeeded. Not built. |
| **A digest in the token, and a confirmation that is not durable** | The token is paused from the moment of the restore, until the row or an operator confirms it. |

It costs one more entry for each token, and a `token reinstate` after a restore that loses both a token and an earlier update of its row. Neither applies
under an `identity_column`. Source format 6 recorded no row for a token, so such a token has a digest that no row matches: it is confirmed in every history that contains it, and paused in one that has lost it.

`token reinstate --office` had a similar hole: its first run took the latest branch, and its second the one before. It now does nothing beside an active
token, where `--id` names the token.

## What no mechanism can close

Without `identity_column`, these have the same records and the same table as a harmless change, so the manual states them as the rule:

- An update of every value is both a rename and a new branch.
- A delete and an insert of equal values are both a reload and a new branch.
- A rewrite of the key that permutes the ids of equal rows leaves the same table as one that only widens the type.

`OfficeTrackerTest` has the cases.

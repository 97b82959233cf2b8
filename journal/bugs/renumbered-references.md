# Replicated references did not follow a renumbered key

> This describes release 0.3.0. The mechanism and some of the classes and tests below were deleted in 0.4.0.
> Relays now [prove which row is which](../row-identity.md), and `KeyOriginTest` and `KeyRenumberingTest` have the cases.

**Found by** an independent tester of references and keys (a model), whose cases a fixer ran.

| Trigger | Result | Cause |
|---|---|---|
| A replicated child is retained while its parent's table is renumbered | It referenced another parent, silently, and its own was deleted. | Only the delivery updated references, and it has none for that row. |
| The office's own tables declare the source's foreign key | Every child was parked. | That key stayed with the retired column, like one from a local table. |

**Fix.** `MovedReference` finds the source's foreign keys that move from the old key to the new one. `OutdatedReferences` maps the stored references
of blocked rows through the pairs of `RowMatcher`, before the parents that leave are deleted. A local key on the same columns is suspended, and
restored on the new key after the delivery's writes.

Mapping every child before the delivery was rejected: it writes each row twice, and a unique reference collides midway.

That passed its tests and still failed on the real system, because the tests gave the office both changes in one schema. A relay made the new
foreign key pending, although it could not keep the old one, so the schema with the new key had neither. Two more changes were needed:

- A foreign key that moves to other columns of its parent is never pending (`Compilation.movesReferenceOf`).
- An office treats a foreign key that was dropped with the old key's columns as moved, because a later transaction may add it again.
  An independent reviewer (a model) showed that this rewrote a retained child although the source had not renumbered its column. It now requires that the
  new key has the old one's name, or that a delivered child has a renumbered key (`DroppedReferenceTest`).
  A foreign key of the office's own tables did not use that evidence at first, so it stayed with the retired column and parked children. A reviewer (a model)
  suspected that by reading, and `foreignKeyOfOwnTablesFollowsARenamedKeyBeforeTheSourcesReturns` showed it. Both now use `KeyMigration.isMoved`.

**What stays.** A reference that is part of the child's own key is not mapped, because that would be an update of a key. Nor is one without evidence:
the foreign key is gone, and either no sibling is delivered under a renamed key, or an earlier delivery dropped it. The office then has the same input whether or not
the source has renumbered the column. Storing the pairs until a foreign key returns would decide it, and was not attempted.

**Tests.** `KeyChangeTest.childrenKeepTheirParentsThroughARenumbering` and `foreignKeyOfOwnTablesFollowsTheSourcesToAKeyOfAnotherType`, `childrenKeepTheirParentsIfTheForeignKeyReturnsInALaterDelivery`,
and `KeyRenumberingTest` with real processes.

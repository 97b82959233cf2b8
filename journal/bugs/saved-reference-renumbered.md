# A saved local reference got another parent after a renumbering

> This describes release 0.3.0. The mechanism and some of the classes and tests below were deleted in 0.4.0.
> Relays now [prove which row is which](../row-identity.md), and `KeyOriginTest` and `KeyRenumberingTest` have the cases.

**Found by** an independent reviewer (a model), by reading; a test confirmed it.

**Symptom.** A row with a local foreign key column left the office. The parent's table was renumbered, and the row returned with the old number.

**Cause.** A local foreign key follows the key's name if no stored row references a renumbered one. Saved values were not looked at.

**Fix.** They count as references, so the foreign key stays with the old values, and their parents keep those. If the parent is absent too, and the relay has found
the table renumbered, its new key is unknown. That value stays saved under the column's name with the suffix `~`, and the office logs a warning.

Retiring the foreign key for an absent parent failed. If the two keys are equal in all stored rows, the office keeps one column for both, so there is no old
column to stay with. It would also have refused every new child.

**Open.** An independent tester of the fix (a model) found a gap. A parent that the office cannot identify counts as present, but the same delivery deletes it.
The value then stays saved without the suffix, and the foreign key stays on an empty retired column. Before the fix, the value named another parent.
No repair was attempted, for lack of time: `KeyReplacement` would have to detach the saved references to each row that gets a placeholder. `OpenKeyIssuesTest` shows it.

**Test.** `KeyReuseTest.savedReferenceKeepsItsRenumberedParent`.

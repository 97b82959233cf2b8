# A migration that changed no office id paused all deliveries

> This describes release 0.3.0. The mechanism and some of the classes and tests below were deleted in 0.4.0.
> [Office identity](../office-identity.md) has replaced it, and `OfficeTrackerTest` has the cases.

**Found by** an independent tester (a model), who reviewed the [guard against renumbered offices](renumbered-offices.md), with `ALTER sort_order TYPE bigint USING sort_order - 1`.

**Cause.** After any rewrite, a unique value that had moved to another id outweighed one that had stayed. `token reinstate --all` failed, because it compiled the rules that were refused.

**Fix.** A rewrite cannot change a column whose row in `pg_attribute` it leaves alone, so values are compared only if the key was altered or the table swapped. An id is
not suspect either if an `UPDATE` in the journal explains its values. A reload that moves rows beside another column's change suspends their tokens, as it does by itself.
`--all` confirms the offices that the refusal names. A confirmation used to reinstate the suspended token of an id's earlier branch too, and no longer does.

**What remains.** A swap or a change of the key's type that also moves half of a row's unique values still pauses. It leaves the same table as a renumbering that
derives those values from the new id, and counting the id as a vote would send that migration's offices each other's rows. The journal is searched only below 64 MiB.

**Test.** `OfficeTrackingTest` and `OfficeIdReuseTest.reinstatingAllTokensConfirmsIdsAfterRewrite`. The remainder is `widerIdBesideShiftedColumnPausesDeliveries`.

# A restore undid the exclusions of a later `init`

> This describes release 0.3.0. The mechanism and some of the classes and tests below were deleted in 0.4.0.
> The [control log](../control-log.md) has replaced it, and `ControlGuardTest` has the cases.

**Found by** a reviewer (a model), and shown by an independent tester of the core (a model).

**Symptom.** A backup preceded an `init` that excluded a column and rows. After the restore every office received them, and no command said so.

**Cause.** Only the source had the rules. Relays kept pauses and credentials through a restore, but not these.

**Fix.** A relay saves the latest rules in its file `saved-rules` (`LostRulesGuard`). It stops if the source has lost their revision or position, and has an earlier
text with a selecting entry that they lack, or without one of their exclusions. `status` names `init`. A lost `init` that only added rules stops nothing.

Another independent tester (a model) showed that the restored rules were then delivered while those of the next `init` were pending. The relay now activates these first
(`HistoryTest.restoredRulesAreNotDeliveredWhileLostOnesArePending`).

**Rejected.** Writing the rules back, because they may not fit the restored schema. A pause of all offices, which `status` could not explain, so that the operator would resume.

**Cost.** Such a restore needs `init`. Entries are compared as text, so a rewritten predicate counts as narrower. A relay without its old directory cannot know.

**Test.** `CredentialRestoreTest.lostExclusionStopsDeliveriesUntilInit`.

**Still open.** A relay that is down while the lost `init` is repeated and then rolled back takes the rollback for the restore, until the rules get another text. The source's previous
rules cannot decide that: a restore that loses the rollback of a mistaken `init` leaves the same two texts, and delivering them would leak. `LostRulesGuardTest` is expected to fail.

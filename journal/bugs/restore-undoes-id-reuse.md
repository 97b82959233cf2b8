# After a restore, a lost token served another branch

> This describes release 0.3.0. The mechanism and some of the classes and tests below were deleted in 0.4.0.
> The [control log](../control-log.md) has replaced it, and `RestoredControlTest` has the cases.

**Found by** an independent tester of failover (a model): a restore lost Lyon and rewound its sequence, Oslo got the id, and Lyon's office received Oslo's customers. A developer (a model)
found the reverse: a restore gave Hull's id back to York, whose rows Hull's token could then read.

**Cause.** `accept-history` restores the tokens that the source has lost, but the evidence of their rows was only in the source, and was lost too.

**Fix.** Relays save the hashes of each token's row, and a random id of that row's insertion. If the restored source has the same insertion, the token continues, whatever was updated since.
If it has another, the values decide. If it has no row, the saved one counts as deleted, so the next insertion is compared with it. Relays do this before they deliver the accepted history.

A first fix suspended the lost tokens of an id whose suspension was lost too. It missed Lyon, and an earlier branch whose token had been revoked.

York's own token stays suspended, as the manual says of every suspension. The operator may copy Hull's rows back by an `UPDATE`, and nothing would then suspend it again.

**Before `accept-history`.** That fix left a gap, which a developer (a model) derived from the code: an office with an empty database is not ahead of the source, so its lost
token was served. Relays now make the same comparison, without writing, at each refresh and before each batch that changes the offices table. A token whose id has no row gets no
rows, and one whose id has another row is refused as `foreign history`.

Rejected: suspending the token that early would empty the office and hide it from the dry run. Refusing every lost token would stop offices whose branch never changed.

**Cost.** The saved credentials have format 2. Relays read and save the tokens again a second after a change of the offices table. While the source lacks tokens,
each batch with such a change waits for a refresh, which is at least 20 ms after the previous one.

**Test.** `CredentialSynchronizerTest.lostTokenServesOnlyItsOwnBranch` and the tests after it, and `CredentialRestoreTest.tokenOfNewBranchIsSuspendedIfRestoreReturnsItsIdToTheEarlierBranch`
and `lostTokenServesOnlyItsOwnBranchBeforeAcceptance`.

# `explain` gave no answer while a long list of parked rows kept changing

**Found by** an independent tester of the fixes (a model), with 3,000 parked rows of which one changed continuously.

**Cause.** `explain` had stopped answering from a list that the office has announced as outdated, and such a list is outdated again before it is complete.

**Fix.** The list need not be current, only as new as the position that the answer describes. `explain` reads the ledger first, and then waits for a
list that began afterwards, by the same rule as `wait`. An entry keeps its id, so a list that mixes two states omits no lasting entry. The answer is
`unknown` if the row entered or left the slice meanwhile, or if no such list arrives in 30 seconds. Asking the office about the one row would have
changed the protocol.

**Cost.** Beside such a list, `explain` takes as long as two lists do. A relay publishes the id of each outdated list at once.

**Test.** `LedgerReportTest.explainAnswersWhileLongExceptionListKeepsChanging`.

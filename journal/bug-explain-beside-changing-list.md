# `explain` gives no answer while a long list of parked rows keeps changing

**Found by** an independent tester of the fixes (a model), with 3,000 parked rows of which one changed continuously.

**Cause.** `explain` no longer answers from a list that the office has announced as outdated, and such a list is outdated again before it is complete.

**Open.** No fix was attempted, and there is no test yet. The fix that caused it stays, because the earlier answers could be wrong.

# A view that needed a column's old type made other views round

**Found by** an independent tester (a model), who reviewed the fixes for changes of type. After `numeric(10,2)` became `float8`, a plain view showed 0.00 for 0.004.

**Cause.** If one dependent object fails under the new type, all are created with a cast to the old one. That was written for `text` to enum, where the cast loses nothing. The new deferred conversions sent every type through it.

**Fix.** Only `text` and `varchar` get the cast. Otherwise the column keeps its type, with a warning, until the object is gone.

**Test.** `PostgresRetypeTest.viewThatNeedsTheOldTypeMakesNoOtherViewRound`.

# One retained row changed the results for all live rows

**Found by** an independent tester of the fixes (a model), before the fix for rounded values was released.

**Symptom.** The source changed `timestamptz` to `date`, while a PostgreSQL office retained a row with a time of day. In New York, each live
row's `due::date` was a day early, and `verify` said exact. After `integer` became `boolean`, the column was `text`, and `WHERE flag` failed.

**Cause.** To [keep an unrounded value](retained-value-rounded.md), the office gave the whole column a type that holds both.

**Fix.** For a rounded value, the column only omits the new type's precision: `numeric` for `numeric(10,2)`, `time` for `time(0)`. In every
other case it gets the source's type, and the outdated row gets the result of the cast, as in 0.2.0. SQLite still keeps the value.

Closer types were rejected, because each changes some query: `numeric` for `integer` divides with a fraction, and `timestamp` for `date`
has no `+ 1`. Wrong results for every live row are worse than a rounded value in a row that `parked list` shows.

**Test.** `OutdatedValueTest.liveRowHasTheNewTypeBesideARetainedRowThatItWouldRound`.

# An omitted column was sent under an included name

**Found by** an independent tester of the core (a model), from a lead of the tester of the rules.

**Symptom.** Under `include_columns: [id, price]`, renaming `purchase_cost` to `price` sent its values to every office.

**Cause.** An included name denotes whichever column has it, so that a migration can replace a column.

**Fix.** If a column that a compilation has omitted takes an included name, delivery pauses until it is renamed or `init` confirms it. The exception is
the documented swap: a column that was added after `init` may replace one that a rule or a key needs. A column that is added and renamed between two
compilations cannot be told from one that was added under that name.

Rejected: exempting every column that was added after `init`, because `include_columns` promises to exclude later columns. Withholding the column
without a pause, which drops it at the offices with their indexes and views.

**Cost.** Replacing any other included column in several transactions pauses delivery until `init`.

**Test.** `StaleNameTest.pausesWhenOmittedColumnTakesIncludedName` and `newColumnReplacesIncludedOneThatRuleNeeds`.

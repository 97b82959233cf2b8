# A swap under an exclusion constraint stayed parked

**Found by** the developer of unique conflicts (a model), as a limit of that design.

**Symptom.** Among more than 1,024 exceptions, two updates that had arrived separately and swapped their values were never applied.

**Cause.** A large retry groups only the conflicts that hashes of unique values predict, and those do not cover exclusion constraints.

**Fix.** The conflicting updates of a table with such a constraint are also tried together, 16,384 at a time so that deliveries continue.

**Test.** `UniqueValueTest.retriesASwapUnderAnExclusionConstraintAmongManyExceptions`.

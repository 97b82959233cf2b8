# A change of type rounded the reference of a retained row

**Found by** a developer (a model), as the remainder of the fix for [rounded values](retained-value-rounded.md).

**Symptom.** A unique rate and its references became integers by `USING rate * 100`. A retained child had 7 for 7.25. It retained its parent
with 7 too, and the parent's other children were held with 7.

**Cause.** No original value was restored at either end of a foreign key, because the two ends must agree.

**Fix.** SQLite restores both ends in one savepoint, and undoes that if a foreign key then has an orphan. That is so after a plain cast: the
parent has received 7 from the source, and the rounded reference denotes the same row. Never rounding a reference was rejected on paper,
because it would retain that parent and hold its live children.

**Cost.** One copy of each retyped end, and one join per foreign key if a value is restored.

**Open.** A PostgreSQL column [has one type](retained-row-changes-column-type.md). A primary key identifies its row and its exception, so
it must have a value of the new type, and so must its references. One orphan keeps all references of that migration rounded.

**Test.** `OutdatedValueTest.retainedReferenceIsRoundedOnlyWithItsParent`, and `retainedRowKeepsAReferenceThatTheNewTypeWouldRound`, whose
PostgreSQL case is expected to fail.

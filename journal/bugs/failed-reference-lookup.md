# A failed lookup of a parent stopped a PostgreSQL office

**Found by** an independent tester of offices (a model), from reading.

**Symptom.** A value that the type at the other end of a reference cannot hold failed every attempt of the delivery.

**Cause.** The lookups of parents and children ran outside a savepoint.

**Fix.** They are isolated like writes. A row whose parent cannot be looked up is parked, and a value that no child can hold has no child.

**Cost.** One savepoint for each checked batch and foreign key.

**Test.** `ForeignKeyActionTest.appliesOtherRowsIfALookupCannotConvertAValue`.

# A column that returned with another type kept its old one

**Found by** an independent tester of offices (a model).

**Symptom.** A view had kept a dropped `zip integer`. After the source added `zip text`, rows were parked or stored as integers.

**Cause.** `TableMigration` reused the empty column as it was.

**Fix.** It retypes the column. If a local object prevents that, the empty column gets another name.

**Test.** `TypeChangeTest.columnThatAViewHasKeptReturnsWithAnotherType`.

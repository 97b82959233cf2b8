# Returning rows got each other's local row numbers

**Found by** an independent tester of offices (a model).

**Symptom.** In a SQLite table whose `INTEGER PRIMARY KEY` is a local column, rows that left and returned had other numbers.

**Cause.** The column has no `DEFAULT`, so the catalog reported the constant NULL. Rows were loaded without their values, got new numbers, and
then each saved number was already taken.

**Fix.** The catalog reports a rowid as a default that varies, so such rows are inserted with their saved values.

**Test.** `LocalValueOrderTest.restoresALocalRowid`.

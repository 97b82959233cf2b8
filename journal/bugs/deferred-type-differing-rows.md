# A deferred change of type left rows that differ from the source

**Found by** an independent tester of local data (a model).

**Symptom.** A local foreign key kept `text` from becoming `uuid`. All rows kept their old spelling, and nothing repaired them before
`verify`.

**Cause.** The comparison had reported converted values. The `UPDATE` that writes them into the old type failed, and its error was ignored.
Under `ON UPDATE SET NULL` it succeeded, and cleared the local references.

**Fix.** The office requests an audit if any value is unconverted, and skips the `UPDATE` under such an action. The repair retains the
referenced rows.

**Test.** `OutdatedValueTest.deferredTypeRequestsAnAuditIfItsValuesCannotBeConverted`.

# A dropped or retyped column left a full-text index inconsistent

**Found by** an independent tester of local data (a model).

**Symptom.** Dropped words still matched, converted values did not, and a later delete could fail every delivery with `database disk image
is malformed`.

**Cause.** A migration changes values without triggers. The index's `SQLITE_CORRUPT_VTAB` counted as a transient error.

**Fix.** The migration rebuilds each index whose `content` is that table and that has the column, or whose `content` is a view on the table.
That error now parks the row. An index without external content, or with the application's own tokenizer, cannot be rebuilt by the office.

**Test.** In `ColumnDependentsTest`: `fullTextIndexLosesTheWordsOfADroppedColumn`, `fullTextIndexFindsConvertedValues`,
`inconsistentFullTextIndexParksOnlyItsRows`.

`fullTextIndexWithoutAContentTableLosesTheWordsOfADroppedColumn` is expected to fail: nothing tells which column such an index has.

# A dropped or retyped column left a full-text index inconsistent

**Found by** an independent tester of local data (a model).

**Symptom.** Dropped words still matched, converted values did not, and a later delete could fail every delivery with `database disk image
is malformed`.

**Cause.** A migration changes values without triggers. The index's `SQLITE_CORRUPT_VTAB` counted as a transient error.

**Fix.** The migration rebuilds each index whose `content` is that table and that has the column, or whose `content` is a view on the table.
That error now parks the row. An index without external content, or with the application's own tokenizer, cannot be rebuilt by the office.

**Test.** In `ColumnDependentsTest`: `fullTextIndexLosesTheWordsOfADroppedColumn`, `fullTextIndexFindsConvertedValues`,
`inconsistentFullTextIndexParksOnlyItsRows`.

**Without external content.** Only the table's update triggers tell what such an index contains. `FullTextTriggers` keeps those of their
statements that write the index, and the migration changes the values by an `UPDATE`. A change of type then writes the table three times.
Running the delete and insert triggers instead was rejected, because it would lose the index's other columns.
`updateTriggerMaintainsOnlyItsFullTextIndexDuringAMigration` and `fullTextTriggerCannotPreventAConversion` cover it.

The first version also cleared a dropped key in the index, which renumbered its entries, and left a replaced reference NULL there. Its author
found both by reading. An integer, or a column in a `WHERE` of those statements, now stays in the index, and any other replacement is indexed.
`fullTextIndexKeepsAKeyAndAReferenceThatCopiesReplace` covers both.

**Open.** `fullTextIndexWithoutAContentTableLosesTheWordsOfADroppedColumn` is expected to fail. Its table has no update trigger, so nothing
tells how to remove an entry, and each ordinary update leaves that index stale too. The office cannot run an application's tokenizer at all.

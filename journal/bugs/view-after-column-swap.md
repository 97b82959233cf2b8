# Views and full-text indexes lost a renamed column

**Found by** a review of [the design of swaps](../names.md), and by an independent tester of SQLite offices (a model).

**Symptom.** The source renamed `cost`, dropped it, and only then gave its name to another column. A local view read NULL from then on.
Separately, a full-text index with external content failed after a rename of that table or column.

**Cause.** The office forgot the view's original name at the drop. SQLite's renames do not edit a virtual table.

**Fix.** A dropped column that its views keep gets the name back that they were written with, so the later column takes them over. A view
that was written with the later name still reads NULL, because its column no longer exists. A full-text index is pointed at a view, which
follows renames. Renaming the index's own columns would have broken its queries and triggers.

**Test.** `ColumnMigrationTest.viewReadsTheColumnThatTakesItsNameAfterTheSwappedOneIsDropped`, and
`SqliteExtensionMigrationTest.fullTextIndexFollowsRenamesOfItsContent`.

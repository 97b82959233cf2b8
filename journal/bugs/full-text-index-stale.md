# A dropped or retyped column left a full-text index inconsistent

**Found by** an independent tester of local data (a model).

**Symptom.** Dropped words still matched, converted values did not, and a later delete could fail every delivery with `database disk image
is malformed`.

**Cause.** A migration changes values without triggers. The index's `SQLITE_CORRUPT_VTAB` counted as a transient error.

**Fix.** The migration rebuilds each index whose `content` is that table and that has the column, or whose `content` is a view on the table.
That error now parks the row.

**Test.** In `ColumnDependentsTest`: `fullTextIndexLosesTheWordsOfADroppedColumn`, `fullTextIndexFindsConvertedValues`,
`inconsistentFullTextIndexParksOnlyItsRows`.

**Tried and undone.** A migration ran those statements of the table's update triggers that write such an index. An independent reviewer (a model) showed two worse results.
A trigger that finds its entry by an unindexed column made a change of type quadratic: 40,000 rows took over 65 s instead of 2.4 s, and blocked local writers.
A trigger that indexes `name || description` emptied every entry when `description` was dropped.

**Indexes without a content table.** The office now proves from the data that such an index is a copy (`FullTextCopies`). If it stores its values,
they must equal the column's in every row. If it is contentless, a temporary index of the same columns must have the same tokens. A copy is then
refreshed by one statement, in linear time.

**What cannot be fixed.** An index of an expression, such as `name || description`, has no right content once `description` is gone: NULL empties every
entry, and any other value contradicts what the application's triggers later pass to `'delete'`. An index with the application's tokenizer cannot be
written by another process at all. The office logs both.

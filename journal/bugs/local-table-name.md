# A replicated table with the name of a local one stopped the office

**Found by** an independent review of the promises (a model), as a documented exception.

**Symptom.** Each delivery failed if a new or renamed table had the name of a local table, or if a column had been dropped by hand from a
table of the user's making. The office kept rows that it had lost.

**Cause.** The office refused to overwrite local rows, and restored columns only in its own tables.

**Fix.** The local table becomes `NAME_local`, with its views and foreign keys, as [a column does](local-column-name.md). A dropped column
is restored in any table. Before the first delivery, a prepared table without a replicated column is still refused, because the office then
holds nothing that could be outdated.

**Test.** `MigrationTest.renamesLocalTableWhoseNameAReplicatedOneTakes` and the two tests after it.

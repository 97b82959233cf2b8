# `init` sent a renamed excluded column

**Found by** an independent tester of variants of fixed bugs (a model). After `cost` had become `cost_old`, `init` sent it if the source had been restored from a dump, or if the file had the table's new name.

**Cause.** `init` found an exclusion's earlier columns by object id, which a dump does not keep, and under the table's name in the file. The exclusions of a replaced table had both faults too.

**Fix.** The bindings also keep the last known table and name of each excluded column, and `init` looks for an earlier entry by the table's identity too. It then refuses the file, as it does otherwise.
The rename of an excluded table changed no watched catalog row, so after a later swap `rules show` named only the old copy. Its name is now watched.

**Test.** `StaleNameTest.initRefusesToSendRenamedExcludedColumnAfterRestoreOrRenameOfItsTable` and the test after it, and `CatalogRecorderTest`.

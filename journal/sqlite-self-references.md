# SQLite's deferred check on a self-reference

**Problem.** A fault scenario swapped values of a unique column that the same table references. A SQLite office then
failed a valid delivery with `FOREIGN KEY constraint failed`.

**Cause.** SQLite keeps only a counter of deferred violations. In bare SQLite 3.54.1, 3,000 random transactions on three
rows were compared with `PRAGMA foreign_key_check`:

| The updates set | Valid commits rejected | Commits with an orphan accepted |
|---|---|---|
| Only the changed columns | 346 | 272 |
| The referencing column too | 0 | 0 |

**Chosen.** Updates of such a table are checked row by row, which covers the accepted orphans. A rejected commit is repeated
in `ApplyMode.SCANNED`, where a scan for orphans replaces the counter. That does not depend on knowing every miscount.

**Also tried.** Adding `referencing = referencing` to each update of the referenced columns passed a test of 60 random
permutations with no scan. It covers only this one cause, and is the remedy if the scans prove slow on large offices.

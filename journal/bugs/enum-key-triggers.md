# In SQLite, a renamed label of an enum key fired no trigger

**Found by** an independent tester (a model), who reviewed [bug-sqlite-enum-key](sqlite-enum-key.md). A trigger kept a local copy of a child table.
After the labels `b` and `a` became `c` and `b`, the copy silently kept the old texts, of which one denoted another row.

**Cause.** `KeyLabels` wrote temporary texts, and suspended the triggers so that they would not see those.

**Fix.** It renames each label once no row has the new text, so a trigger fires once for each row, with the real values. Other replicated tables are guarded
meanwhile. A hash of the written tables must then equal the expected one. If it does not, or a trigger refuses, the rename is repeated without triggers, with a warning.

Leaving the children to the delivery was rejected: a retained child would reference its old text while leaving parents are deleted.

**Cost.** If one of the tables has a trigger, each is read twice more.

**Swaps.** Swapped labels have no valid order under a unique index, so that table's triggers at first did not fire. Now one label passes through a temporary
text, which those triggers see, as in any swap of unique values.

**Tests.** `EnumLabelTest`, from `renamedKeyLabelsFireTheUpdateTriggersOfEachTable` to `triggerNeitherStopsNorAltersARenameOfKeyLabels`.

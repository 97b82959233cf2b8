# A predicate forgot a renamed label when its column became text

**Found by** an independent tester of the rules (a model).

**Symptom.** Under `visibility <> 'internal'`, the label was renamed and the column later became `text`. Offices then received the excluded rows.

**Cause.** Only the labels of enum constants were stored, so the second compilation after the change of type used the file's old name.

**Fix.** The bindings keep the last name of a label whose constant is no longer an enum. If the label was also dropped or renamed since the last
compilation, the catalog cannot show its name at the conversion. The rows then decide between its new and its old name (`InstalledLabels`): a name holds
if a row has it or if every row has another known label, and otherwise delivery pauses. `init` refuses an unchanged predicate whose label has been
renamed, since a text column or a reused label would accept the old name. Rejected: always pausing, which stops the common migration from an enum to text.

A migration that exchanges two labels and drops their type before any compilation leaves the same catalog and rows as an `UPDATE`, and counts as one.

**Cost.** The conversion reads the table until it finds the label. It pauses if this takes more than 20 seconds.

**Test.** `StaleNameTest.predicateKeepsItsLabelWhenColumnBecomesText` and the three tests after it, and `DdlFuzzTest.rulesKeepTheirMeaningThroughMigrations`.

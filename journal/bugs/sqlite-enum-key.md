# In SQLite, local values stayed with the text of an enum key

**Found by** an independent tester of types (a model). The source swapped two labels of an enum key, and the two rows exchanged their local values.
A new label that reused a renamed one's text got its saved values.

**Cause.** SQLite stores a label as text, so the comparison paired each stored row with whichever row now had that text.

**Fix.** `KeyLabels` renames the texts in the key, in every column that references it and in the keys of saved values, and the comparison reports the
renamed texts. That is what `ALTER TYPE … RENAME VALUE` does at a PostgreSQL office. Pairing rows as in a change of key was rejected, because it would
have moved the local foreign keys to a retired column.

**Cost.** The rename ignores `CHECK` constraints, and at first [fired no trigger](enum-key-triggers.md). Tables that have triggers, but no local column or child, still leave it to the delivery.

**Tests.** `EnumLabelTest.localValuesStayWithTheirRowsWhenKeyLabelsAreSwapped`, now in SQLite too, and `referencesAndSavedValuesFollowShiftedKeyLabels`.

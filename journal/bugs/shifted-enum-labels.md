# Local values took another label's meaning

**Found by** independent testers of offices (models).

**Symptom.** One transaction renamed `gold` to `platinum` and `silver` to `gold`. Local tables, local columns and retained rows stayed `gold`.
After any rename, a saved local value with the old label could not be restored.

**Cause.** The office renamed a label in place only if its old text had become invalid. Otherwise it converted by text, and so guessed that
equal texts are the same label.

**Fix.** Labels are matched by their id at the source, and renamed in place through temporary texts, also in keys (`InPlaceRenames`). Saved
values and their keys follow (`SavedLabels`). So do parked, held and retained rows that store the label as text, as in SQLite
(`OutdatedLabels`).

A rename in place was unsafe because the relay sends no row whose text is unchanged, such as one that was set to the new `gold`. The relay
now compares a table whose column has lost a label, and the office's comparison reports the values that the rename will give.

**Test.** `EnumLabelTest`, and `OfficeTypesTest.localValuesFollowLabelsWhoseTextIsReused`.

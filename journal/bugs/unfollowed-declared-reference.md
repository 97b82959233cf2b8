# A migration changed what `follow: false` meant for a declared reference

**Found by** an independent tester of the core (a model).

**Symptom.** The rules declared a reference and had `follow: false` on its columns. Adding the foreign key made the reference bring parents from outside the slice.
If the key existed first, dropping it ended the reference.

**Cause.** The entry covers declared references only if the columns have no foreign key, and each compilation decided that again.

**Fix.** The bindings keep the first decision for as long as the rules have both entries, also through `init`. The first version lost it when the file took a column's new
name, as another independent tester (a model) showed.

**Tests.** `StaleNameTest.unfollowedDeclaredReferenceStaysSoWhenItsForeignKeyIsAdded` and the one after it.

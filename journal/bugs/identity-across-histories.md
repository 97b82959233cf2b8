# Tables and columns were mistaken for others after a restore or move

**Found by** an independent tester of the operator's tools (a model), in two forms, and one of operations in a third.

**Symptoms.** An office that was offline during a table's rename and a dump and restore took the table for a new one, which lacked its local column.
After a physical restore, a new column got the attribute number of a lost one, and the office renamed the lost column, with its view and index.
After a move, `uninstall`, `init` and `--adopt`, two tables had each other's former ids, and the office swapped them.

**Cause.** Ids were object ids and attribute numbers. Offices trusted them exactly when the catalog id was equal. That is too little after a dump, where
the stored bindings keep the ids, and too much after a physical restore, or `uninstall` and `init`, where the numbers are assigned again.

**Fix.** A new table's id includes a hash of its first name and columns, and an added column's id a hash of its first name (`ObjectIds`). Equal ids
now identify an object in any history, and names match the rest. Values are still compared after every restore. A table that leaves the rules stays in the
bindings, because its id can no longer be computed again. Synthetic keys hash only the ordinal of a column id, so they are unchanged.

Existing ids stay. Two installations may have given one plain object id to different tables, so between catalogs names take precedence over those.

**Rejected.** Matching only by name after a restore loses every rename. A random id is not possible, because relays compile independently and must agree.
A separate field would change the protocol and two stored formats.

**Cost.** A table or column that is renamed between `uninstall` and `init`, or in a restored dump before `accept-history`, counts as a new one.
Two unrelated columns with one ordinal get the same id with a probability of 2^-18.

**Tests.** `RestoredSchemaTest`, `IdentitiesTest`.

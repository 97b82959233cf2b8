# A change of key left local foreign keys on the wrong column

**Found by** an independent tester of references and keys (a model).

| Trigger | Result | Cause |
|---|---|---|
| A row is retained during the documented change to `bigint` | It got a placeholder, the foreign key stayed on `id_retired`, and new children were refused. | A row had no assumed key if the office had received the new column. |
| Two rows look alike, and a local column has the default `now()` | Both existed twice, with the same refusals. | Only constant defaults could be reset, so the rows got placeholders. |
| A new serial key happens to equal `id`, which stays unique | The foreign key moved to the serial. | Equal values were the only condition. |

**Fix.** If every row that has both keys has them equal, the others keep their key values too, whatever the new column's name. Local columns are reset
with their own defaults. One that is referenced, or refuses its default, keeps its value, as the row's children do. A foreign key stays with columns that
the source keeps unique. It follows the name of a dropped column if no referenced row is renumbered, because a retired column admits no new child.

Rejected: assuming a copy while the old column stays unique, or while it stays and the office never received the new one. After the last row is deleted,
a new serial equals the old key in all others, and the next insert would overwrite the retained row.

**What stays.** If the old column stays without a unique key, an equal new key takes the foreign key. That is also the middle step of a change to
`bigint`, after which new rows have NULL in the old column.

**Tests.** `KeyChangeTest.retainedRowThatLacksACopiedKeyKeepsItsKeyValue`, `indistinguishableRowsKeepTheirChildrenDespiteAVaryingDefault`,
`foreignKeyStaysWithAColumnThatStaysUnique` and `foreignKeyFollowsTheKeysNameIfNoReferencedRowIsRenumbered`.

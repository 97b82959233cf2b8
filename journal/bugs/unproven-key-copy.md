# A key that renumbered only unidentified rows was taken for a copy

> This describes release 0.3.0. The mechanism and some of the classes and tests below were deleted in 0.4.0.
> Relays now [prove which row is which](../row-identity.md), and `KeyOriginTest` and `KeyRenumberingTest` have the cases.

**Found by** the fixer of [bug-key-change-row-identity](key-change-row-identity.md) (a model). A new key equalled the old one in every row that an office
held, and exchanged two rows that had left it. When those returned, each got the other's local values. A retained row lost its children to another row.

**Cause.** The office concluded from its own rows that the key was a copy in all rows. It has no evidence about the others.

**Fix.** A relay has the whole table under both keys when it switches. `KeyComparer` compares them there:

| Evidence | Result |
|---|---|
| The old column survives | A copy, unless it differs in a row whose old or new value was a key before |
| The stored rows had both columns, equal in all | A copy |
| A stored row has another row's key in the new column, or its other values have moved | Renumbered |
| Change records have both columns | [What they show](copy-taken-for-renumbering.md) |
| None of these, as when a rewrite fills a true copy and its transaction drops the original | Unknown |

The store keeps the results, and ComparedKeys sends them to an office that migrates. Saved values follow only a proven copy, and otherwise stay saved with
a warning. A proven copy also pairs the rows that no value identifies. After a renumbering the office assumes nothing.

Rejected:

- Deciding at the office alone. Every change to `bigint` would strand the saved values of absent rows.
- Saving a hash of each removed row with its values. It would change every delete, and a row has usually changed when it returns.
- Sending the mapping of the keys. It names rows outside the slice.
- A field in the schema. All relays must compile the same schema, including one that never saw the old key.
- A new protocol version. An optional last field of Hello serves offices of 0.2.0, and an office omits it after a relay has refused it.
- Treating an unknown result as a renumbering. Local foreign keys would leave a true copy again, as in [bug-key-copy-foreign-keys](key-copy-foreign-keys.md).

**Cost.** A relay reads the table up to four more times from its store while deliveries pause; this was not measured. A relay that was rebuilt since has
no result, so the saved values of absent rows then stay saved even under a true copy.

**What stays.** With an unknown result, a retained or indistinguishable row keeps its key value and children. That is wrong if one transaction renumbers only
rows that are identical or that it also edits. The journal's records now decide that. A rewrite leaves none, and a rebuilt relay has neither records nor old rows,
so no node has the information any more.

**Tests.** `KeyRenumberingTest`, `KeyChangeTest.savedValuesDoNotFollowAKeyThatNoRelayHasCompared` and `foreignKeyStaysIfTheRelayHasFoundARenumberedRow`.

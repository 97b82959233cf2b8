# A moved value outweighed a copied key

> This describes release 0.3.0. The mechanism and some of the classes and tests below were deleted in 0.4.0.
> Relays now [prove which row is which](../row-identity.md), and `KeyOriginTest` and `KeyRenumberingTest` have the cases.

**Found by** an independent tester of references and keys (a model), who reviewed the fix in [bug-key-change-row-identity](key-change-row-identity.md).

In each case an office receives a `bigint` copy of `id` and the drop of `id` together.

| In the same delivery | Result |
|---|---|
| Two rows swap a unique `rank` | They exchanged their local values, although id, name and price were unchanged. |
| A flag or a price moves to another row | Both rows lost their local values, or the table counted as renumbered. |
| A row is deleted, and a later row takes its `rank` | That row got its local value. |

**Cause.** `RowMatcher` accepted a pair by a unique key before it looked at anything else, and let one value veto any number of others.

**Fix.** `ValuePairs` compares each possible pair with those that claim one of its rows, by their votes and their differing columns. An unchanged key
counts as one vote, unless most rows are renumbered. A unique key pairs rows across key values only once the table is shown to be renumbered, and not
against as many other votes. A row that leaves under a copy is saved under its key and its unique value together.

Rejected:

- Taking the key for a copy whenever most rows agree. That was the original bug, with two renumbered rows among ten.
- Letting two plain columns outvote a unique key in a renumbered table. Two rows may as well exchange a pair of coordinates.
- Counting the key as a vote only after an uncontested row had confirmed it. An insert at the top of a ranked list contests every row.
- Counting both rows of a swap as renumbered. In a small table they were the majority.

**Cost.** Where two explanations need equally many changes, the values stay saved: for example, two rows of a table `(id, code)` that exchange either column.

**What stays.** In a table that is renumbered, a unique key is the only identity left, so a row that reuses a deleted row's unique value gets its local values.

**Tests.** `KeyChangeTest`, from `copiedKeyAndOneColumnOutweighSwappedUniqueValues` to `reusedUniqueValueGetsNoLocalValueUnderACopiedKey`, and
`valueThatMovesToAnotherRowDoesNotShowARenumbering`.

# Tables without a key

**Problem.** The store, the ledger and the office identify rows by key, and every relay must derive the same one, whenever it made its copy.

| Key | Result |
|---|---|
| `ctid` | Not built. It changes with `VACUUM FULL`. |
| All columns | Not built. They may be NULL, large or without equality, and duplicates remain. |
| One row with a count | Not built. An application's `sum` and `count` would be wrong. |
| 128 bits of the row's SHA-256, and an occurrence number | Chosen. After the store, it is an ordinary key. It costs offices a visible column. |

The first plan numbered duplicates with a window function in the copy. That sorts the table at the source, on one connection. The store
numbers them instead, for copies and change records alike, so a write means "add one" or "remove one" and must never be replayed.
`verify` sorts only the slice, and numbers it with other code.

The hash skips NULLs, so adding a nullable column changes no key. Any other change of values copies the table and sends it again.

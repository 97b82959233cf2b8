# `char(n)` of a `SQL_ASCII` source differed at a PostgreSQL office

**Found by** the README, which listed it as a known issue. `verify` reported each row with a non-ASCII value, and no repair ended that.

**Cause.** Such a source pads to n bytes, and the office to n characters.

**Fix.** The column's scale holds the source's width in bytes, and the office removes the further spaces when it reads a row. `char(n)` ignores them in
comparisons. An array of `char(n)` gets the type `bpchar[]`, which pads nothing.

Rejected: padding at the relay, which changes the result of `LIKE` and the values in SQLite. The type `bpchar` for the column, whose images have no padding.

**Cost.** The upgrade counts as a change of type, so relays copy those tables once. A composite value arrives as `text`, so its fields are not padded again.

**Test.** `UntranslatableTextTest.paddedNonAsciiTextIsExact`.

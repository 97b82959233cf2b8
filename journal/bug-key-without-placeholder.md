# Local children lost a leaving parent if the new key's type had no placeholder

**Found** in the manual's caveats. A row with a local child left while its table got a key of type `inet`. A PostgreSQL office removed it, and the child was an orphan.

**Cause.** `KeyPlaceholders` gave every type that travels as text the value `~removed-0`, which most of them refuse. The table was then emptied and reloaded.

**Fix.** Network addresses, `interval` and `jsonb` have placeholders in their own syntax.

**What stays.** A boolean or enum key whose values are all in use has no value left, and a primary key admits no NULL. Ranges, arrays and extension types have no generator.

**Test.** `KeyChangeTest.parentIsRetainedUnderAKeyTypeWithItsOwnSyntax`.

# Local children lost a leaving parent if the new key's type had no placeholder

> This describes release 0.3.0. The mechanism and some of the classes and tests below were deleted in 0.4.0.
> Relays now [prove which row is which](../row-identity.md), and `KeyOriginTest` and `KeyRenumberingTest` have the cases.

**Found** in the manual's caveats. A row with a local child left while its table got a key of type `inet`. A PostgreSQL office removed it, and the child was an orphan.

**Cause.** `KeyPlaceholders` gave every type that travels as text the value `~removed-0`, which most of them refuse. The table was then emptied and reloaded.

**Fix.** Network addresses, `interval`, `jsonb`, built-in ranges and multiranges, bit strings, `pg_lsn` and `timetz` have placeholders in their own syntax.
An array of any type gets one NULL element under a negative bound, such as `[-1:-1]={NULL}`, because arrays with different bounds are unequal.

**What stays.** A boolean or enum key whose values are all in use has no value left, and a primary key admits no NULL. An extension type that refuses arbitrary text has no generator, because
PostgreSQL has no way to ask a type for a value.

**Test.** `KeyChangeTest.parentIsRetainedUnderAKeyTypeWithItsOwnSyntax`.

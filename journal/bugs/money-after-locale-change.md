# `money` was wrong after a change of `lc_monetary`

**Found by** the manual, which told the operator to run `init`.

**Symptom.** After the source moved from yen to dollars, it showed 15.00 where offices went on showing 1500.

**Cause.** The setting places the decimal point of every stored value, and only `init` read it.

**Fix.** Every second, `CurrencyWatcher` checks whether the server has reloaded its configuration or a stored `lc_monetary` has changed. It then reads
the setting in a new session, and stores it in the bindings, as `init` does. It does so only if that session sees what the session of `init` would, so relays
with different roles cannot disagree. A value from the connection options of `init` stays.

Rejected: adding the setting to the catalog checksum. Each pooled session keeps the database's setting from its start, so relays would compute different
checksums.

**Cost.** One small query a second for each relay. Offices have the previous amounts for about a second more than after a write, and `wait` does not
cover that second.

**Test.** `CurrencyTest` and `SourceCurrencyTest`.

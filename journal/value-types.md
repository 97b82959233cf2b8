# Numeric, money and other types at offices

## Numeric in SQLite

The first release stored every `numeric` above precision 15, or without one, as TEXT. That is exact, but `max` of 9.50 and
100.00 was 9.50, and `< 10` matched nothing.

| Option | Result |
|---|---|
| A numeric collation on the TEXT column | Every reader would have to register it. Not built. |
| Always a double | Rounds, so the office no longer holds the source's value. Not built. |
| Remove trailing zeros at capture, so that hashes need no change | PostgreSQL offices would show 9.5 for 9.50. Not built. |
| A number where exact, else a BLOB; images keep the zeros and hashes skip them | Chosen |

The new form is a new `ValueKind`, `AMOUNT`, and not a step of the office's state upgrade. An old file then differs from the
relay's schema like any retyped table, so the ordinary migration converts it, and the inspection hashes the converted values:
the test sends 0 of 7 rows. The same path converts a column back when it becomes part of a foreign key.

The conversion is a Java function registered in SQLite, because `CAST` rounds long values and prints small ones with an
exponent. 5,000 random values with up to 19 digits and scales from -330 to 340 read back equal.

To name BLOB columns in `status`, a partial index would be the cheapest to query, but adds an index to users' tables. The office
instead keeps the key of one such row for each column, and scans only at start, after a first BLOB, and when that row changes.

## Money

PostgreSQL stores a count of the smallest unit, and `lc_monetary` places the decimal point. Capture fixes that setting to `C`
so that all writers produce one text. 1500 yen therefore arrived as `$15.00`, and `verify` agreed because it read the same text.

Capturing under the source's locale would need a parser for every locale's format. Instead `init` stores the number of
fractional digits with the rules, and relays move the point. Relays do not read the setting themselves: two roles with different
defaults would compile different definitions for one horizon. `verify` reads the live setting, and has PostgreSQL compute the amount.

A PostgreSQL office writes and reads money through `numeric`, which keeps the amount under any locale. That rules out COPY for
such tables; the cost was not measured.

## Identity columns

`UPDATE` has no `OVERRIDING SYSTEM VALUE`. Changing the column to `BY DEFAULT` for the statement would block readers, and a delete
and insert would fire the wrong triggers and cascade. So the office calls `setval` and assigns `DEFAULT`, one row at a time, and
reads the row back.

## A dropped column in a SQLite view

A rename quotes the name in the view, and SQLite reads a double-quoted name without a column as a string, so `DROP COLUMN`
succeeds. Searching for objects that a rename edits would miss a reference through `SELECT *`. Any `RENAME COLUMN` rewrites
such strings with single quotes, so the office compares the objects that a no-op rename changes before and after the drop.

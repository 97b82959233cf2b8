# Enums and extension types at PostgreSQL offices

## Problem

Offices stored both as `text`. `max` of an enum used the spelling, and a `citext` look-up was case-sensitive.

## Options

| Option | Result |
|---|---|
| Put the real type in `Column.sqlType`. | Rejected on paper. Layouts and `TableDiff` use that field, so every relay would copy, and every office compare, a table whose images had not changed. The relay also cannot know which extensions an office has. |
| Convert in the migration's transaction. | Rejected on paper. PostgreSQL cannot use a label in the transaction that adds it, an inspection is read-only and cannot name a type that does not exist yet, and one local view would stop deliveries after an upgrade. |
| Describe the type beside `sqlType`, and convert in separate transactions that keep every value's text. | Chosen. |

Labels are added before a delivery, and columns are converted after it. Neither changes what an inspection reads, so the relay need not know about them. A failed conversion leaves a warning and a column that still accepts every value.

## Renamed labels

The first idea was to mirror each `RENAME VALUE`. That is wrong when the old text is used again. If `a` and `b` swap while an office is offline, and a row is set back to `a`, the relay sees no difference, and the office's row now reads `b`. It is also wrong in a key, because the delete of the old key finds no row.

Release 0.2.0 therefore renamed in place only if the old text was no longer valid and the enum was in no key. That gave local values the wrong label, and [a comparison now makes the rename safe](bugs/shifted-enum-labels.md). It happens in the delivery's transaction, since a failed delivery must change no value.

## Views from before the conversion

PostgreSQL stores `WHERE level = 'low'` as a comparison with `'low'::text`, which is invalid for an enum. The office reads dependent definitions while the column has a unique temporary name, so it can substitute either the column or a cast to `text`, without parsing SQL. It tries the column first.

Conversion times have not been measured.

# Long numerics in SQLite

## Problem

A `numeric` with more than 15 significant digits was stored as a BLOB, which sorts after every number. One `UPDATE … SET amount = amount / 1.19`
at the source made `WHERE amount > 150` return a row worth 4.2. The column must hold a number, and the office must still hold the exact value,
for applications and for comparisons with the relay.

## Options

None of the rejected ones was built.

| Option | Result |
|---|---|
| Only the number, with hashes that round too | The office no longer holds the source's value. |
| A table of digits by row key | `SELECT *` stays unchanged. But every delete, key change, rename and merge must maintain it, and a missed entry keeps a value outside the slice. |
| A dictionary from the double to the digits | Distinct values share a double, and entries need garbage collection. |
| A digits column beside every `numeric` | Changes `SELECT *` for all tables, although most never hold a long value. |
| A digits column that is added with the first long value | Chosen. The digits are inserted, moved and deleted with their row. |

## Details

**Adding the column.** Scanning each delivery in advance would cost every delivery a decoding pass. Instead the first write that needs the
column throws. The office then scans that delivery once for all such columns, and repeats it. A page merge stays a page merge.

**Rounding.** The nearest double of `0.99999999999999999999` is 1, so `amount < 1` would be false. Decimals of 15 digits are at least four doubles
apart, so a long value that would collide with one takes the neighbouring double. Comparisons with such constants are then exact.

**Unique values.** Account numbers of 20 digits round to the same double. The office's own unique index therefore becomes a plain one; the source
enforces the key. Under an application's unique index or foreign key, rounding would park rows that arrived before, so that column keeps BLOBs.

**Migrations.** A rename renames the digits column. Any other change first moves the digits back into the column as a BLOB, so the existing
conversions see exact values, and splits them again afterwards.

# Whole rows or changed columns

**Problem.** Most live traffic is updates of a few columns. Sending only those saves bytes, but a parked or held update must
be retried later, perhaps as an insert, which needs the whole row.

Commit `cf4daa5` has three formats behind `-Dslicerelay.updateFormat`. Each ran once on each of three 8-core virtual machines,
in rotated order, and every run verified:
`tools/benchmark single-host --rows 2000000 --moved-prices 100000 --offices 50 --gainers 10 --losers 2 --relays 1 --rate 4000 --moves 1 --scenarios peak`.

| Format | Wire, kB/s | Office writes, MiB/s | Office cores | Lag p99, ms |
|---|---|---|---|---|
| Whole rows, all columns written | 251–252 | 78–80 | 1.22–1.36 | 184–185 |
| Whole rows and a mask of the changed columns | 251 | 47–49 | 1.01–1.27 | 181–187 |
| Changed columns only | 159 | 48–49 | 1.12–1.23 | 184–185 |

**Chosen: whole rows with a mask.** The mask gives the whole gain in disk writes, because SQLite then leaves the indexes of
unchanged columns alone. Omitting the columns saves 37% of 5 kB/s per office, which is 0.15% of a 10 Mbit/s link, and would need
a second path for offices with exceptions. It would not help an offline office either, whose old versions the relay no longer has.

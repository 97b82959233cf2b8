# Set-up and maintenance operations

## Problem

Only the main job had been timed. `tools/benchmark breadth --rounds 1` gave these seconds on a virtual machine with 8 AMD
EPYC cores, 32 GiB and PostgreSQL 15.14. An office holds about half of the rows.

| Rows, keys, database | init | first load | snapshot | status | verify | office start-up | reconciliation | plan | rule change |
|---|---|---|---|---|---|---|---|---|---|
| 20,000, all | 1.8–2.5 | 4.5–7.3 | 1.7–2.4 | 1.1–1.2 | 2.2–2.5 | 1.2–1.5 | 1.5–2.0 | 1.7–2.0 | 3.0–3.4 |
| 2 million, integer, SQLite | 2.1 | 14.2 | 5.6 | 1.2 | 15.5 | 1.4 | 9.4 | 31.7 | 19.1 |
| 2 million, integer, PostgreSQL | 1.6 | 15.9 | 11.2 | 1.0 | 15.2 | 1.5 | 14.9 | 28.3 | 22.9 |
| 2 million, text, SQLite | 1.9 | 27.5 | 19.8 | 1.0 | 13.5 | 1.2 | 13.4 | 31.4 | 27.3 |
| 2 million, text, PostgreSQL | 1.6 | 22.4 | 16.8 | 0.9 | 19.9 | 1.3 | 17.3 | 32.1 | 30.3 |
| 2 million, composite, SQLite | 2.0 | 15.8 | 9.1 | 1.0 | 17.3 | 1.3 | 15.2 | 48.5 | 28.3 |
| 2 million, composite, PostgreSQL | 1.8 | 24.6 | 16.7 | 1.0 | 19.9 | 1.4 | 20.0 | 27.3 | 28.4 |

Small inputs are dominated by JVM start-up, about 1 s per command on this machine. The worst gaps were `plan`, `verify`,
and the snapshot of text keys into SQLite.

## Changes

| Gap | Cause | Change | Before and after, one run each on the same machine |
|---|---|---|---|
| `plan`, `verify` | `auto_explain` showed 1 to 2 s per join over the largest table, at the default `work_mem`. Children were followed back to the parents that had selected them, and everything ran serially. | Skip those steps, use 64 MB, count three offices at once, and compare the source and the office at once | `plan` 31.7 to 12.4 s, `verify` 15.5 to 8.4 s. The four changes were not timed separately. |
| Text-key snapshot | Rows arrived in storage order, which is random in the primary key's index | The relay sorts runs of 524,288 rows by the key's first eight bytes | SQLite 21.2 to 10.3 s, PostgreSQL 16.8 to 15.7 s |

Sorting did not help composite keys, whose storage order is already 50 ascending sequences: SQLite went from 9.1 to 9.2 s,
and PostgreSQL from 16.7 to 20.7 s. Operations that did not change varied by up to a fifth between these runs, so that loss
is not established, but it is plausible: the sort scatters the children of a parent.

## Result

Three runs of each combination, spread over four such machines:

| Rows, keys, database | init | first load | snapshot | status | verify | office start-up | reconciliation | plan | rule change |
|---|---|---|---|---|---|---|---|---|---|
| 20,000, all | 1.8–2.4 | 4.1–7.7 | 1.4–2.5 | 1.0–1.3 | 1.9–2.4 | 1.2–1.5 | 1.5–2.1 | 1.9–2.3 | 2.9–3.6 |
| 2 million, integer, SQLite | 1.6–2.3 | 11.4–13.6 | 4.3–5.6 | 1.0–1.2 | 7.9–8.4 | 1.2–1.3 | 9.0–9.9 | 10.3–12.4 | 17.8–21.1 |
| 2 million, integer, PostgreSQL | 1.9–2.1 | 16.3–18.3 | 9.5–11.1 | 1.1–1.2 | 8.3–8.9 | 1.2–1.5 | 13.2–14.8 | 9.6–12.5 | 21.2–25.0 |
| 2 million, text, SQLite | 1.8–2.0 | 11.0–20.5 | 6.8–10.3 | 0.9–1.6 | 6.7–12.0 | 1.1–2.0 | 10.3–17.0 | 10.3–12.6 | 22.2–33.0 |
| 2 million, text, PostgreSQL | 1.7–3.1 | 17.1–29.1 | 10.2–15.7 | 0.8–1.4 | 7.9–12.3 | 1.1–2.1 | 12.4–20.2 | 8.8–12.5 | 24.3–34.7 |
| 2 million, composite, SQLite | 2.0–2.2 | 15.5–19.0 | 7.5–9.2 | 1.1 | 9.0–11.2 | 1.3–1.4 | 13.6–16.6 | 11.3–13.3 | 26.0–32.4 |
| 2 million, composite, PostgreSQL | 2.1–2.2 | 28.1–30.4 | 18.0–20.7 | 1.2 | 10.2–10.9 | 1.4–1.7 | 17.2–19.9 | 11.2–12.3 | 29.2–34.3 |

## Left for later

A reconciliation of a 2% difference takes up to twice as long as a snapshot on loopback. Each round of the comparison scans
the whole table at both ends, and a large table needs four rounds. Keeping row hashes between rounds would remove two of the
scans. A rule change is a rebuild and such a reconciliation, and is now the slowest operation. [reconciliation.md](reconciliation.md) and
[definition-changes.md](definition-changes.md) continue from here.

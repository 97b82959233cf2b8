# Checking citext keys at the office

**Problem.** Offices treated a foreign key to a `citext` column as a declared reference, because no index of theirs follows the source's
case folding. A child without a parent under a `NOT VALID` key arrived, and a parent that only current rows referenced was not retained.

| Option | Result |
|---|---|
| An index on a custom function | Rejected by reasoning: applications that lack the function could not write the table. |
| A stored table of folded keys | Rejected by reasoning: every apply strategy and migration must maintain it, and a local edit outdates it. It is the only option without scans. |
| A scan for each batch | Rejected by reasoning: a first load becomes quadratic. |
| An indexed look-up, then a scan; the fourth scan of an unchanged table in one transaction builds a temporary index | Chosen |

Times are single runs on a loaded machine with only the C1 compiler. Each parent has one child.

| | SQLite | PostgreSQL | PostgreSQL with the extension |
|---|---|---|---|
| Insert 200,000 parents and children in the same case | 3.9 s | 4.7 s | 7.5 s |
| The same, with every child in another case | 5.2 s | 7.2 s | 9.2 s |
| The same, with 50,000 | 1.5 s | 1.9 s | 2.8 s |
| Update one child to another case, among 200,000 parents | 0.6 s | 0.5 s | 5 ms |

The last row is the cost that remains. A delivery that removes a parent likewise scans the child table, on all three, because a look-up
cannot prove that no child exists. An office's `citext` follows its own locale, so each match of a look-up is compared again.

Two things were missing from the first design. A primary key can have a successor: changing its case arrives as an insert and a delete,
and the children stay. And a held row names its missing parent in folded form, so that a parent in any case releases it in the same delivery.

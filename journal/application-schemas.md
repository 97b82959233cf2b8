# Slicing two applications' schemas from the manual

**Problem.** The rules for references, exclusions and time windows had run only on schemas that their author wrote.

## The trial

The schemas are those of [Solidus](https://github.com/solidusio/solidus-demo) (`db/schema.rb`) and of
[Etendo](https://github.com/etendosoftware/etendo_core), a fork of Openbravo ERP (`src-db/database/model/tables`). Scripts converted their
tables, keys and column indexes, without defaults, checks or triggers, and generated rows. Neither has a table without a key, an enum or
`citext`, so the shop got two more tables with all three.

| | Solidus | Etendo |
|---|---|---|
| Tables, foreign keys | 98, 6 | 529, 2,836 |
| Rules file | 11 rules, 4 exclusions, and every reference that `plan` suggested | 2 rules and 1 exclusion |
| Tables at offices | 31 | 104; 9 after one `exclude` and seven `include_columns` |
| Rows in the relay | 199,000 | 56,000 |
| `plan`, `init`, `verify` | 5, 6 and 6 s | 14, 9 and 6 s |
| Start of a relay and two offices, until `wait` returns | 27 s | 30 s |
| `init` with other rules, under writes | 5 s | 7 s |

Times are single runs on eight cores with a load average near 50, where `status` took 1 to 2 s and `explain` 3 s.

Each source had a SQLite and a PostgreSQL office. Writers moved orders, changed polymorphic types, deleted declared parents and set times
that expired within 30 s. Meanwhile the rules changed, enum labels were added and renamed, and the columns of references and windows were
renamed and retyped. Every `verify` was exact. Eleven hand-written queries agreed with both offices once the last rows had expired, and no
office held a password hash.

## Findings

| Finding | Change |
|---|---|
| A declared reference without `parent_columns` followed whichever key its parent had. Dropping the primary key of a table with a unique `user_id` would match order ids with user ids, and send other offices' rows. | Delivery pauses, unless the new key has the old one's names. |
| A table that lost its key became a multiset, so replacing a key in two transactions copied it twice. | Delivery pauses until it has a key or `init` confirms. |
| `explain` said that a row did not exist if its `citext` key was given in another case. | It looks up the spelling at the source. |
| `explain` gave the same text for another polymorphic type and for a missing parent. | It prints the predicate and the row's values. |
| `plan` printed 961 lines for two rules, 105 of them for one table. | It prints three lines of references for a table, the nearest first: 590 lines. |
| 39 of 60 suggestions led to the one table whose key is named `seqno`. | A generic name suggests nothing. |
| `child_of` a table without a rule selected nothing, and nothing said so. | `plan` notes it. |
| The refusal of `date_trunc('month', now())` advised storing the result in a column. | It also shows the form of a time window. |
| No cut that `plan` listed removed more than 8 of 104 tables. | The manual advises `include_columns` there. |
| A row without a parent under a `NOT VALID` key to a `citext` column arrived. | [It is held](citext-orphans.md). |

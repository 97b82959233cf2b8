# Names, swaps and records in doubt

## The problem

Release 0.1.0 identified a table by its object id and a column by its attribute number. A copy-and-swap migration moves the
name to another object. The rules and the offices stayed with the abandoned one, and `verify`, which compiles the same rules,
agreed with them. Separately, any new foreign key widened the replicated schema with no `init`.

## Options for identity

| Option | Outcome |
|---|---|
| Resolve names anew in each compilation | A plain rename would pause every office. |
| Follow the name in the rules only, and let offices match a new object id by name | An office that misses a swap and a later rename matches nothing and drops its table. After a column swap, its views and indexes move to the abandoned column. |
| Give tables and columns ids of our own, which pass to the object that takes the name | Chosen |

Only the third was built. `Identities` translates the catalog once, so the compiler, the store and the office needed no notion
of a swap. The first id is the object id or attribute number, so existing offices migrate nothing. A swap that keeps the key
graph costs one table copy and no rebuild.

Details that the first design lacked:

- Former names must count, because a swap may span transactions, also after a permanent rename.
- The second transaction of a swap touches no captured relation, so the catalog checksum also watches the vacant names.
- Not every column should follow its name. After `amount` is renamed to `net_amount`, a new `amount` would take over the
  office's indexes and views. Only columns that the rules or a followed key use follow names.
  At first every key column did. A move from an integer to a uuid key under the same name then looked like a retype, so offices
  reloaded the table and its rows lost their local values. Then only integer keys did; see the next section.
- An exclusion belongs to the stored attribute as well as to the name, so it is recorded by object id and attribute number.
- The office recognized the source as its own database by a table's object id. It now compares the catalog id.

A column that is generated from an excluded one could have counted as chosen once `init` had seen it. That would send it at
the first `init` with nobody having noticed, so it must be named under `include_columns`.

## A key that renumbers its rows

When an integer key passed its identity, a renumbering looked like updates, and local values landed on other rows.

| Option | Outcome |
|---|---|
| Compare both columns at the source | Not built: every relay's compilation would lock and scan the table, and the old column may be gone. |
| Always reload the table | Not built: a plain widening could no longer retain or park a row. |
| Let the office compare | Chosen |

An office that has both columns compares them. One that lacks the new column assumes a copy, and checks that against the
delivered rows. If it was wrong, it repeats the transaction as a reload, which restores local values by the old column. The
same delivery serves both attempts, because it has every row. If the old column is gone too, nothing links old and new rows,
and local values follow the number, as after a key update.

Views had relied on the passed identity, and those on any other swapped column became NULL with its drop. Passing the identity
at the drop would have cost a table copy, and the local indexes on the new column. The office instead records which views
followed a rename, and moves only those back. A view that was written with the later name reads NULL, not another column.

## Records in doubt

Three histories leave the catalog at two horizons compatible, and a record between them obsolete.

| History | Rejected | Chosen |
|---|---|---|
| A label is added, written and renamed. | Copy after every new label: a routine statement would copy a busy table. | Copy only if an early record has a label that the previous state did not know, or a value that nests one. |
| A column goes from `integer` to `oid`, is written, and goes back. | Copy when the attribute's `xmin` changes: so would a default or a grant. | Check the range of every `integer` and `oid` field. |
| A writer with no transaction id has a renamed label in its cache. | `LOCK` in the trigger: one more statement for each row. | The trigger reads the active segment before it formats the row. That takes a lock, which refreshes the cache. |

## A virtual column that fails

PostgreSQL evaluates a virtual column on reading, so one row made every copy fail. A copy now finds such rows first, by
bisection in the source, and marks their images. Offices get the stub that oversized rows already use, and park it. Sending
NULL instead would have been a value that the source never had. Each write to such a row still costs a table copy.

# Declared references and citext keys

**Problem.** Many applications declare few foreign keys, and a NOT VALID key makes their own deletes fail. A declared reference may lack its
parent, and may hold only for some rows. A parked parent must still hold its children at the office.

## Where the predicate is evaluated

| Option | Result |
|---|---|
| Only at the relay | Rejected by reasoning: a parked product 7 would hold a note about order 7. |
| The office runs its SQL | Rejected by reasoning: SQLite's result is not PostgreSQL's. |
| A flag in each row | Rejected by reasoning: a rule change would rewrite every image. |
| Predicates become values (`Condition`) in the schema | Chosen. Relay and office share `ReferenceKey`, so the closure needed two edits. |

## Removing a parent

A child whose parent is deleted at the source must not retain it, but a child with a parked change must. The office cannot see why a parent
leaves, so it decides by the child: only one with a pending change retains. Any child sends the parent's delete to a group, which
reads the stored rows of that table's pending changes once. A look-up for each parent would miss a `citext` child in another case.

## citext

Its equality is that of `lower` under the database's locale, which Java's differs from: under the C locale only ASCII changes, and ICU has
a final sigma. The compiler therefore reads the source's mapping for all characters, which took 86 ms. The first sigma rule used a
look-behind, and failed a comparison with PostgreSQL on 5,000 random strings; a capturing group passes. Offices create no constraint,
because SQLite's NOCASE folds only ASCII.

## Suggestions

Measured on the 94 tables of Open Food Network's `schema.rb`, created empty and without their 119 foreign keys:

| Ranking of tables whose names end with the column's stem | Right | Wrong parent | None |
|---|---|---|---|
| The child's own prefix first | 83 | 6 | 30 |
| The prefix that most tables have first | 104 | 1 | 14 |

The first made `proxy_orders.order_id` reference `proxy_orders`. The remaining 14 name only a role, such as `owner_id`.

For the references that bring the most tables, counting what one cut removes gives 0 for each of two audit columns. So `plan` ranks by
shortest paths, and shows the exact effect of each kind of cut beside that.

# Compiling rules so that they equal PostgreSQL

**Problem.** Relays decide membership from row images, without the source. Every predicate and every foreign key
comparison must still give PostgreSQL's answer, and the rules must survive migrations that rename what they name.

**Options.** These were compared by reasoning; only the last was built.

| Option | Result |
|---|---|
| Evaluate predicates in the trigger | Exact for any SQL, but it costs writers time, and a dropped column would fail their writes. |
| A general SQL parser with Java's types | Parsing is the small part. Literal typing, implicit casts and `char(n)` are where results differ. |
| A small grammar; PostgreSQL types and canonicalizes each constant once; refuse the rest | Chosen. The relay needs only an order for each pair of types. |

**Tests against PostgreSQL itself**, on 15 and 18, with boundary values of 37 types. A foreign key's true matches are the
rows that `ON DELETE CASCADE` removes, for 177 pairs of types. Random predicates (600 per build, 8,000 once on 18) showed no
difference among those that the compiler accepts. Tests and review found these faults in the first version:

| Fault | Fix |
|---|---|
| `varchar = char(n)` ignores trailing spaces on both sides, whereas a foreign key casts to the parent's type. `plan` and `verify` gave a child to both `'a'` and `'a '`. | Cast as the key does. |
| Tokens named an office by its key cast to text, and relays by the key's output form. A `char(4)` id differs in padding, so that office got an empty slice. | Relays trim it. Id types whose two forms can differ otherwise are refused. |
| A `PERIOD` foreign key (PostgreSQL 18) was read as an equality. | Refused. |
| A hash index became a B-tree at offices, which refuses long values. | Not replicated. |
| An exclusion was bound to one attribute number. Reusing the name and renaming again, replacing the table, or restoring a dump after a rename could each send the column. | Bindings hold every column that has had the name, are translated by current names after a restore, and pause delivery when in doubt. |

**Two values change their text.** SQLite compares keys as stored, so `1.50` would not find the parent `1.5`, nor a padded
`char(4)` its `varchar` parent. Both are stored trimmed, and still equal the source value when cast back. Equalities that
need more than trimming, such as `citext`, are refused: an office could not enforce the key.

**What restarts a relay's store.** The definition id covers columns, keys, foreign keys and rules, but not indexes or
partitions, so routine maintenance causes no rebuild. A rename does cause one. Avoiding that is not built.

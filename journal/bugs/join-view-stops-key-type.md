# A view that joins on a key stopped the change of its type

**Found by** a developer (a model), while narrowing the known issue of local objects on a retyped key.

**Symptom.** The source changed a key and its references from `integer` to `uuid`. A PostgreSQL office with a view that joins them failed
every delivery with `column "id" is in a primary key`, although the view is valid with the new types.

**Cause.** The office created the view again after each column, when it compared `uuid` with `integer`. Other columns then keep their type,
and are converted together later. This key cannot, because no delivered row would fit it.

**Fix.** After all tables are migrated, the failed columns are retyped together, without their views and policies. If one of those is still
invalid, the error says so.

**Open.** An object that is invalid with the new type, such as `id % 2` on a date or a local foreign key from an integer, still stops the
office. No exact result exists: the object would have to be dropped, or read an empty copy of the column. A materialized view stops it too,
because it would be filled while the table is empty.

**Test.** `OpenMigrationIssuesTest.viewThatJoinsOnAKeyFollowsATypeThatHasNoEquivalentValues`, and the expected failure
`localViewDoesNotStopAKeyWhoseValuesHaveNoEquivalent`.

# A schema with the name of the office's role hid the office's enums

**Found by** an independent tester of offices (a model).

**Symptom.** The office connected as `sales`, and the source had a schema `sales`. Rows with a new enum label stayed parked.

**Cause.** Once the office had created that schema, `"$user"` put it first in the search path. `CREATE TABLE IF NOT EXISTS _slicerelay_enum`
then made a second, empty table there.

**Fix.** State objects that are created on demand go into the schema of `_slicerelay_state`.

**Test.** `EnumLabelTest.keepsItsStateWhenASchemaWithTheRolesNameAppears`.

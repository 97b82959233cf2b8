# An added enum column with a default stopped PostgreSQL offices

**Found by** an independent tester of offices (a model).

**Symptom.** After `ADD COLUMN status status NOT NULL DEFAULT 'active'` at the source, every PostgreSQL office failed each delivery.

**Cause.** The office declared the column with its enum, but cast the default to `text`, from which there is no assignment cast.

**Fix.** The default is cast to the declared type, with the label's text from before the renames of the same migration. If the local enum
cannot have the label, the column starts as `text` and is converted later, like any other.

**Test.** `EnumLabelTest.addsColumnsWithALabelAsTheirDefault` and `addsColumnWhoseDefaultTheSameMigrationRenames`.

# One row overwrote another after a key got a new collation

**Found by** an independent tester of PostgreSQL offices (a model).

**Symptom.** After the administrator made the key case-insensitive, `AB` replaced the values of `ab`, and nothing was parked.

**Cause.** A table that the office had created was assumed to still compare its key bytewise.

**Fix.** The binding reads the key's current type and collation, and treats an altered table like one that the user created.

**Test.** `KeyCollationTest.parksAnEqualKeyAfterTheCollationOfACreatedTableChanges`.

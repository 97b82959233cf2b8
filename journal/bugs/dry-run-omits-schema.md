# `accept-history --dry-run` omitted lost columns and tables

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A column was added and filled after the backup, or a table was renamed. After the restore, the dry run reported 0 rows, and
`accept-history` destroyed the only copy of the values.

**Cause.** The office projected its rows on the restored schema, which is the very conversion that loses them. The same hid a table that the
restored rules lack, and digits that the restored type rounds away.

**Fix.** The comparison runs in the office's stored schema, and the relay projects the source's slice on that (`ProjectedSlice`). An absent table is
empty, and an absent or unconvertible value is NULL, so whatever only the office has is a difference. Tables and columns are also listed by name.

The relay gets the schema with a query that names no table. A new message was rejected, because it needs a protocol version, which locks out every
office until it is upgraded.

**Cost.** An office of version 0.2.0 cannot report its schema. Unless that equals the source's, the dry run says so and exits 1.

**Test.** `RestoredSchemaTest.dryRunListsLostTablesColumnsAndValues`.

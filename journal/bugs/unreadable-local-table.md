# Another role's table stopped a PostgreSQL office

**Found by** an independent tester of PostgreSQL offices (a model).

**Symptom.** Once a table that the office's role cannot read referenced a replicated one, every delivery with a removal failed.

**Cause.** The lookup of children ran as the office's role, and its error failed the delivery.

**Fix.** Such a table gets no lookup. The server refuses the delete itself, or the guard of [the cascade fix](cascading-delivery.md) does, and
the row is retained with that message.

**Test.** `ForeignKeyActionTest.retainsTheParentOfAnUnreadableRow`.

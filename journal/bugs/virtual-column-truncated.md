# A virtual column's value was truncated

**Found by** an independent tester of capture (a model). A virtual `varchar(5)` column whose expression gave eight characters fails
at the source, but offices received the first five.

**Cause.** `capture_3` applied an explicit cast, which truncates. PostgreSQL applies an assignment cast, for which SQL has no syntax.

**Fix.** The two casts differ only for `varchar`, `char`, `bit`, `varbit` and their arrays. For those, the trigger compares the value
with and without the length, and writes no image if they differ. Relays then copy the partition, which parks the row.

**Cost.** Such an expression is evaluated three times. A `varchar` that is too long only by trailing spaces is valid, but causes a copy.

**Test.** `VirtualColumnCaptureTest.valueThatExceedsItsColumnHasNoImage`, for five types.

# A row with no UTF-8 form stayed parked without that column

**Found by** an independent tester of types and delivery (a model). The column was dropped or excluded, as the row's reason advises, and nothing changed.

**Cause.** The mark was on the whole image, and the store's conversion to fewer columns kept it.

**Fix.** Such a row has a mark of its own, which the conversion removes once no escape is left. Offices compare each table with a parked stub after a
migration, and so receive the row. A failing virtual column keeps the other mark, and its removal or exclusion makes relays copy the table.

Rejected: copying the table after each dropped text column, which would delay all deliveries from every source with such an encoding.

**Test.** `UntranslatableTextTest.rowArrivesWithoutItsUntranslatableColumns`.

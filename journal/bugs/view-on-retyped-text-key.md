# A view on a text key stopped an office when the key changed its type

**Found** in the manual's list of failures. A text key became an integer, with values that do not convert, and a PostgreSQL office had a view that needs text.

**Cause.** Other columns keep their type in that case. A key did not, because its table has been emptied and the new values might not fit.

**Fix.** A key of type `text` or `varchar` holds every value, so it keeps its type until the object is gone, and deliveries continue.

**What stays.** A key of another type still stops the office. Keeping the type would park every row of the emptied table.

**Test.** `KeyChangeTest.textKeyKeepsItsTypeWhileAViewNeedsIt`.

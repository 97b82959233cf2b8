# One row with no UTF-8 form stopped all offices

**Found by** the manual, which listed it as a limit. A `SQL_ASCII` or `WIN1252` database allows such bytes.

**Cause.** The server converts each result to UTF-8, and one such byte fails the whole read of the journal or the table.

**Fix.** In such a database, the reads pass text through a function that replaces each such byte with a marker and two control characters. The relay sends a row with a marker as a stub, which offices park. The replacement is reversible, so two such keys stay different, and the journal and a copy give the same image.

NULL in place of the value, as for a failing virtual column, cannot serve in a key. Converting on the relay would need Java's character sets to agree with PostgreSQL's in every byte. `UTF8` and `LATIN1` sources skip the function.

**Test.** `UntranslatableTextTest`. It replaces a test that required the pause.

# Deliveries as page merges

## Problem

SQL statements were the limit of a move: the fullest office machine of `fleet` needed 9 to 12 s for them alone. A prototype merged sorted cells
into the b-trees with a quarter of the CPU time, but only for Finvale's two tables, with no local data and no general constraint check. This entry
covers the layer between a delivery and the file format.

## Decisions

| Question | Options | Choice |
|---|---|---|
| A first load needs DDL, and a merge cannot share a transaction with SQL. | Commit empty tables first; create them under hidden names; replay the DDL's result. | Replay. Empty tables break an application that waits for a table to exist, and hidden tables need a clean-up after a crash. The DDL runs in a transaction that is rolled back, and its `sqlite_schema` rows are merged. That takes 90 lines. |
| Index entries depend on the stored rows, which may be read only under the write lock. | Derive all entries under the lock; prepare those of inserts; prepare all. | Prepare those of inserts and of up to 4,096 updates for each table. Adding an existing entry has no effect, so no change needs to record whether it was prepared. A repeated key discards its table's prepared entries. |
| Foreign keys | A sorter for each key; reuse of the index changes | Reuse. A key without a matching index gets entries that are sorted but never merged. |
| Defaults of local columns | Parse literals and apply affinity in Java; ask SQLite. | Ask an in-memory database, separately for an insert and for a record that predates `ADD COLUMN`. |
| Saved local values | Compute an entry's JSON key in Java; query it. | Query it with the SQL path's expressions. A bitmap of key hashes spares the query for rows without an entry. |
| Local children | One query for each removed key; a b-tree look-up; one scan | A look-up if affinity and collation equal the parent's, or else one scan. A query for each of 210,000 keys would scan an unindexed table each time. |
| Exceptions | Decline by table; by Bloom filter; exactly | Exactly, behind the filter. One false positive among 500,000 rows would cost the merge. |

## Measurements

A Finvale-shaped office has 90 tables, 191,000 prices and 164,000 products. It gains or loses 300,000 prices and about 220,000 products,
with a few changes in dozens of other tables. The figures are CPU time of the whole JVM with the office's options. The machine was shared, and the
same build varied by a factor of two, so single changes are given as their share of a profile or from simultaneous runs.

| First version | CPU, ms |
|---|---|
| Gain, as the first merge of its JVM | 1,290 to 1,730, of which 38% is class loading, interpretation and compilation |
| Gain, after a first load in the same JVM | 640 to 660 |
| Loss, first merge; after a load and a gain | 1,390 to 1,750; 630 |
| First load of 400,000 rows, with its DDL, in a new JVM | 1,370 to 2,560; 1,820 through SQL |

The roofline of that gain is 220 ms: the prototype's 44 ms of I/O and checksums, and its decoding, encoding and sorting for two fixed tables. The
final version takes 400 to 750 ms of user time and 100 to 200 ms of system time, so it is still more than twice that. No function has more than 6% of
its profile.

| Change | Gain by itself |
|---|---|
| Decode a column's varints in one loop, eight bytes at a time | Within the noise: decoding stayed at 3 to 5% of a gain. |
| Replace the divisions of timestamp formatting, which C1 does not | From 2.4% to under 1% |
| Select each field's conversion once, still row by row | None |
| Convert column by column, and write each record in one loop that also yields its offsets (`RecordBatch`) | Three gains took 750, 530 and 400 ms of user time, beside 730, 560 and 490. A first load took 1,530 beside 2,030. |
| One pass over the removed keys for all seven child tables, which skips the gaps between a child's keys | Cursor and look-up functions fell from 24% of a loss's Java time to 11%. |
| Check parents against the old tree and the delivered keys | Not measured alone. It avoids reading 30 MB of merged pages back from the disk. |
| Sort in 6 MiB instead of 12 | One full collection of 25 to 60 ms for each merge instead of two; peak resident size 89 MB instead of 93. With 4 MiB: 87 MB. |
| `-XX:C1InlineStackLimit=40`, with and without `-XX:C1MaxInlineSize=90` | Not adopted. With both, a loss was 25% faster and a gain unchanged, but the first load compiled for 0.6 s longer. |

## Second round

These runs had an 8-core virtual machine to themselves. Variants ran simultaneously, and the figures are the median user time of five or six gains.

| Change | Before | After | Adopted |
|---|---|---|---|
| Write a batch's cells backwards, which needs no sizes in advance. Pass cells and integer index entries to the sorters in bulk. | 850 ms | 730 ms | Yes |
| Separate loops for one-byte varints and for the search for surrogates | 730 | 700, within the noise | Yes |
| Reuse the column arrays of decoded chunks | 725 | 675 | Yes |
| `-XX:C1InlineStackLimit=40`; also `-XX:C1MaxInlineSize=70` | 700 | 710; 770 and 3 MiB more | No |
| `-XX:SurvivorRatio=3` | 675 | 695 | No |
| Spill only the rowids of ascending rows, and decode their chunks again under the lock | 695, and 295 of system time | 795 and 205; 4 MiB more | No; commit 9db076bc |

The fullest machine of a move was then replayed without live traffic: 31 JVMs start a gain together and take turns. Differences under 12% are noise.

| Variant | Last commit, s | CPU, s | Of which system |
|---|---|---|---|
| Before, 12 turns, as the first and the last run | 5.5 and 4.9 | 37.1 and 33.3 | 9.9 and 8.5 |
| **After, 12 turns** | 4.5 | 31.8 | 8.8 |
| After, 9 turns | 5.2 | 31.8 | 8.5 |
| After, 16 turns | 5.0 | 35.4 | 10.8 |
| After, 12 turns, spilling only rowids | 4.7 | 32.8 | 5.7 |

The second decoding costs what the smaller spill saves, and it lengthens the write lock. Profiles of single gains, by thread and library:

| Stage | CPU, ms | Roofline |
|---|---|---|
| Compiled Java and Zstandard: decoding, encoding, sorting, merging and checks | 525 | 190 |
| Kernel: the spill file, page reads and 72 MB of WAL | 195 | 30 |
| Compilation and the JVM's runtime | 150 to 230 | 0 |
| Collections, one of them full | 65 | 0 |

## What remains

- A gain still costs more than four times its roofline. It writes 56 MB to its sort file, and on `fleet` it reads about 30 MB from the disk.
- A first load of 3 million rows takes 4.2 to 5.0 s in a new JVM, beside 4.9 to 5.6 s before the second round. That is 660,000 rows a second without
  the transfer, against a target of a million. A small first load is dominated by DDL and a cold JVM.
- With uuid keys in every table, a gain took 2.1 to 3.7 s and a loss 3.2 to 4.6 s. The final version peaked at 93 MB.
- A trigger or `CHECK` on a small, busy table sends every move that carries one of its rows to SQL.

## Wrong guesses

- SQL was assumed to be the exact reference. The first test of local children showed that it deleted a parent whose child held `'7'` in an untyped
  column, and cascaded into the local table. Its join for a referenced local column also used the wrong alias.
- The first validation looked up children only in an index with the parent key's column order. The differential test, which requires a merge wherever one
  is possible, found composite keys that then fell back to SQL.

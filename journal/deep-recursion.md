# Deep recursion in plan and verify

**Problem.** `SliceQuery` ran one statement for each level of a cycle.

A recursive query for every cycle would look up each row by itself, where a wide and shallow tree gets hash joins. So a cycle runs 16 rounds
as before, and one recursive query then completes it. Without a usable index, that query would scan the table for each row, so the links
are first copied to an indexed temporary table.

Wall time of `plan` for a chain of 100,000 rows, one run each on an overloaded machine, on which `plan` of one row took 3.7 s:

| | Seconds |
|---|---|
| One statement for each level | 120.9 |
| Recursive, toward children | 4.4 |
| Recursive, toward parents | 4.9 |
| Recursive, toward children, no index | 6.3 |

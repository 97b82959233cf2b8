# Partitions that another role owns

**Problem.** A partition inherits its table's capture trigger, but no privilege. One that a superuser created paused every office.

What the table's owner may do with such a partition, by experiment on PostgreSQL 15:

| Statement | Result |
|---|---|
| `LOCK TABLE ONLY` the partition | Permission denied |
| `LOCK TABLE` the root | Locks every partition |
| `SELECT` from the root, filtered by `tableoid` | Returns its rows, and waits for a locked sibling |
| `CREATE OR REPLACE TRIGGER` on the root | Permission denied |
| `DROP TRIGGER` on the root | Succeeds |

**Choice.** `get_access_relation` names the root for a partition that the role cannot read completely, and each lock and read goes through
it. `tableoid` selects the rows, and the partition constraint lets the planner skip range and list siblings. A check after the read
detects that the partition has left the root.

Reading every partition through its root would be simpler, but each copy would then wait for any locked sibling. Replacing the trigger
remains impossible, so that error names the `ALTER TABLE … OWNER TO` statement.

# An undeletable row stays without its parent under a new foreign key

**Found by** the audit of the manual's exceptions (a model). A local row references a product that has left the slice. The source then adds a foreign key
from products to suppliers, and the office lacks that product's supplier. This is not fixed.

Each way out breaks another promise:

| Option | Why not |
|---|---|
| Delete the row | It destroys or orphans the local rows, which have no other copy. |
| Send the parent | It is outside the slice, so that is a leak. Under a `NOT VALID` key it may not exist. |
| Set the reference to NULL | The row gets a value that it never had, and the column may be `NOT NULL`. |
| Refuse the delivery | Version 0.1.0 did. The office keeps every row that it should lose, and the row still lacks its parent. |

So the row stays and is reported: `status` names its table, and `verify` exits 1.

**Test.** `OpenMigrationIssuesTest.retainedRowHasItsParentUnderANewForeignKey`, which is expected to fail.

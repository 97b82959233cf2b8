# The blue/green move approved a withheld table, and blocked writers

**Found by** an independent tester of operations (a model), who followed the procedure as written.

**Symptoms.** A table that awaited `init` reached the offices after the move. From step 1 on, updates and deletes of a table without a key failed.

**Causes.** Step 3 runs `init` to create the triggers, and every `init` approved each table that the rules reach. The publication of step 1 makes PostgreSQL
refuse those statements on a table without a replica identity. No test ran the procedure.

**Fix.** An `init` that repeats the installed rules in a moved source, before capture has started there, keeps their approvals. So does the `init`
of an upgrade, in which an independent tester of the operator's tools (a model) found the same leak. Removing `init`
from the procedure was rejected, because copies of the old procedure would still leak. Step 1 first sets `REPLICA IDENTITY FULL` where there is none.

**Tests.** `SourceMoveTest` runs the manual's commands. `InstallerTest.migrationApprovesNoTable`.

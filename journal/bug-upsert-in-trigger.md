# A trigger's upsert of a local column is discarded (open)

**Found by** an independent tester of office databases (a model).

**Symptom.** `INSERT … ON CONFLICT DO UPDATE` of a local column in another replicated row writes nothing during a delivery.

**Cause.** The guard skips the insert before its conflict is found.

**Why it stays.** A `BEFORE INSERT` trigger cannot see the conflict clause. Letting the insert of an existing key proceed would park rows
under every trigger with a plain insert or another conflict target, such as copies of the source's triggers. A plain `UPDATE` works.

**Test.** `LocalTriggerTest.keepsTheUpsertOfALocalColumn`, expected to fail.

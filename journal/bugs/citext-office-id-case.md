# A change of case emptied an office with a citext id

**Found by** an independent tester of the rules (a model).

**Symptom.** After `UPDATE branch SET id = upper(id)` the office was empty, and `verify` called it exact.

**Cause.** The token keeps the old spelling, and both `OfficeDirectory` and the SQL of `verify` compared it with the row's exact text. The token
would also have been suspended, and `pause` or `token revoke` with the new spelling missed it.

**Fix.** Both compare citext ids with the source's case folding. Commands resolve an id to the spelling that its tokens or its pause already have,
so a later token also fits the office's database. Rejected: rewriting the tokens' ids, which offices store too.

**Test.** `OfficeIdentityTest.citextOfficeKeepsItsRowsTokenAndCommandsThroughChangeOfCase`.

# A migration ended `follow: false`

**Found by** an independent tester of variants of fixed bugs (a model). An office received another office's customers after the key was widened to `(company, referred_by)`,
or its column was renamed in a table swap. After a column swap, the next `init` or a `RENAME CONSTRAINT` made relays follow the old column's key.

**Cause.** An entry that matched no key was accepted, and a former key was remembered only by its name, until the next `init`.

**Fix.** The bindings (version 4) keep every key that an entry has covered, and `UnfollowedKeys` extends the entry to their successors for as long as the rules have it. A swap
that loses one of its columns and adds an unknown one pauses delivery, because nothing shows whether that is a rename.

The first version took any key with a former name for a successor. An independent tester (a model) showed that a new column's key, to which PostgreSQL had given that
name again, then brought no parents. A name now counts only if it is the last one of a key that has vanished (`followsNewKeyWithFormerNameOfUnfollowedOne`).

The second version required that key to vanish in the same compilation. A reviewer (a model) suspected, and a test confirmed, that a key which was dropped and later added under
its name on a new column was then followed, depending on whether a relay saw the state between (`keyThatIsRecreatedUnderItsNameInLaterTransactionStaysUnfollowed`).

Rejected: refusing such an `init`, which would stop an upgrade or a move of the source with an unchanged file.

**Cost.** The rules file alone does not show these keys, so a new installation follows them. A key on another column is still a new key, and is followed.

**Test.** `StaleNameTest.successorsOfUnfollowedKeyStayUnfollowedUntilItsEntryIsRemoved` and the two tests after it.

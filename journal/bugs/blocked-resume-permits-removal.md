# `resume` while capture was blocked permitted a repeated removal

**Found by** an independent reviewer of fixes (a model).

**Symptom.** A DELETE paused an office. The rows were put back and `resume` ran while capture was blocked. A second DELETE then emptied the offline office.

**Cause.** Such a `resume` stores the latest horizon, which has the first DELETE and lacks the restored rows, so nothing seemed to be removed after it.

**Fix.** The removal must be within the limit from both that horizon and the next. The next alone would permit a removal between the command and the end of the block.

**Test.** `RemovalCountTest.resumeWhileCaptureIsBlockedDoesNotPermitARepeatedRemoval`.

**A second cause.** The test still failed in 2 of 7 repetitions. Printing the gate's counts showed that the next horizon had no rows either: a relay had taken its
snapshot before the block, and committed it after the `resume`. A snapshot determines its horizon's number, so only one horizon can be in flight, and the one after it
follows the command. The gate checks that one too. A trigger in the test delays the horizon, which made it fail without this fix.

**Wrong guesses.** That the relay reads the next horizon in one batch with later ones: forcing either order left the result random. That it resumes the refused transfer because
no horizon had the pause: the test's transfer is too small to resume. A larger one could, by reading, so `PolicyState` now counts such a resume (`PolicyStateTest`).

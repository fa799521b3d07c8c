# slow-rejections-strand-refunds

**Found by** a model-run test of the fixes to calls in doubt and to admission.

**How it shows.** The gateway takes 400 ms to reject each of 40 refunds, and a split or a clean restart comes in their first 10 s. Nine stayed `pending` with `needs_operator`.

**Cause.** `CallSafety.note` tells the next leader that all copies were rejected only if none is under way, and nothing passes that last answer on.

**It is open,** and no fix has been tried. The old leader could send its note when the answer comes.

**Test.** `GivenUpCallsTest.slowlyRejectedRefundsFailAcrossAPlannedRestart` is expected to fail.

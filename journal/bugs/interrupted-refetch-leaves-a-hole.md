# A take-over that was interrupted in a fetch then sealed the cluster and failed

**Found by** a model-run test of [the fixes to restores](../ancestry.md), on real processes. No release had it. **Fixed.**

**How it showed.** A warm standby's cache of 0.7.0 was being fetched anew when the command was stopped. The repeat fetched nothing, sealed the old cluster, and failed on the missing history.

**Cause.** The cache's saved replay had outlived the history that was dropped.

**Fix.** The saved replay is deleted before its history is.

**Test.** `EitherStoreTest.aCacheThatIsFetchedAnewSurvivesAnInterruption`.

# A take-over sealed a running cluster, and then found its own cache unusable

**Found by** a model-run test of [the fixes to restores](../ancestry.md), on real processes.

**How it showed.** A warm standby's cache had one flipped bit. The take-over said that the archive was whole, sealed the cluster, and failed. So did one whose cache of 0.7.0 was being fetched anew when an earlier run was interrupted.

**Cause.** The checks before the seal went on from the cache's saved replay, and the history under that was first read when the folders were written. In the second case the saved replay had outlived the history that was dropped.

**Fix.** Every cached outline and record is read before the seal. The saved replay is deleted before its history is.

**Cost.** A take-over reads its cache once more, while the old cluster may still serve.

**Test.** `EitherStoreTest.aDamagedCacheIsFoundBeforeTheSeal` and `aCacheThatIsFetchedAnewSurvivesAnInterruption`.

# After a backup's restore, the second copies were only in the lost cluster's folder

**Found by** a model-run test of [the fixes to restores](../ancestry.md), on real processes. No release has it.

**How it showed.** The restored cluster got the same two stores, and evicted without writing to the spare. The operator deleted the lost cluster's folders, and the evicted history was then in one store, with no warning.

**Cause.** The check before an eviction took an earlier cluster's copy for the second one. After a take-over that folder must be kept, but nothing says so after a backup's restore.

**Fix.** What a cluster evicts itself, it first copies into its own folder of the spare.

**Test.** `EitherStoreTest.aRestoredBackupMakesSecondCopiesOfItsOwn`.

# spare-is-useless-after-a-take-over

**Found by** a model-run test on real processes. Release 0.7.0 has it.

**How it showed.** The archive's store was lost some time after a take-over. Evicted orders got 503 although the spare store had every copy, and `archive enable --replace` never ended.

**Cause.** The copies lay under the old cluster's id, and a reader learned that id only from a mark in the archive. The new cluster copied them all under its own id, which takes hours for a real history.

**Fix.** Readers and the scrub take the earlier ids from the settings, and nothing is copied again. See [ancestry](../ancestry.md).

**Cost.** The spare's scrub makes one more listing for each ancestor, shard and round. A take-over no longer doubles the spare's size.

**Test.** `EitherStoreTest.theSpareOutlivesTheArchiveAfterTwoTakeOvers`. The test that demanded the new copies now demands that none is made twice: `EvictedCopiesTest.aTakeOverKeepsTheSecondCopiesAndWarnsOnlyOfARealLoss`.

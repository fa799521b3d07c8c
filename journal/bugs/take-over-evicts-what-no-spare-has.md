# take-over-evicts-what-no-spare-has

**Found by** a model-run test on real processes. Release 0.7.0 has it.

**How it showed.** A cluster was well within its budget, and its spare was empty. After a take-over, 12.6 MB of its 21 MB of history were only in the archive. That store was then lost, and confirmed orders got 503 for good.

**Cause.** The restore evicted by a share of the budget, and marked each outline as being in two stores without knowing that.

**Fix.** A base now states how much its leader had evicted, and a restore evicts no more. The new nodes evict the rest by the usual rule. For a base of 0.7.0 the restore lists the spare instead, and keeps everything if that doesn't answer in five seconds. A cache with 0.7.0's outlines is made anew. See [ancestry](../ancestry.md).

**Cost.** A base has one more number from level V0_8 on. A restore needs room for all that the old nodes had on their disks, before compression.

**Test.** `EitherStoreTest.aTakeOverEvictsNothingThatTheSpareLacks`, at both levels, `whatWasEvictedNeedsNoRoomThoughTheSpareIsLost` and `aLostSpareHoldsUpNoRestore`.

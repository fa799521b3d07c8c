# failed-refund-restores-anothers-draw

**Found by** a model-run test on real processes. **Fixed** from level `V0_8`.

**How it showed.** A refund that had found the reserve empty failed, and locked the 10,000 that an earlier refund of its leg had drawn.

**Cause.** Draws were summed by leg, and any credit gave them back.

**Fix.** The difference that an entry makes to [the story of its leg](../reserve-stories.md) is posted, which also has the cost.

**Test.** `ReserveOrdersTest.whatIsUndoneLeavesTheBalancesAsIfItHadNeverHappened`. The model of the suite `seller-risk` had the same wrong rule, and now has the right one, as exactly.

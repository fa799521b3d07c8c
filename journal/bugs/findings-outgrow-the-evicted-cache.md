# findings-outgrow-the-evicted-cache

**Found by** reading the code. **Fixed.**

**How it showed.** It was never seen. Up to 1,000 findings commit together, and the cache keeps about 500 pages.

**Cause.** Each finding may need an evicted checkout, and all must be fetched at once.

**Fix.** With eviction, 200 commit together.

**Test.** `MatchingBacklogTest.findingsThatMayNeedEvictedCheckoutsCommitAFewAtATime`, which checks that bound only.

# release-jumps-an-earlier-refund

**Found by** a model-run test of the fixes to the event feed.

**How it showed.** With one clock a second ahead, a `funds.released` came before a refund that had succeeded earlier.

**Cause.** The fix of [refund-comes-before-earlier-release](refund-comes-before-earlier-release.md) ordered the two by their times, which come from two shards' clocks.

**Fix.** A refund that is dated up to 10 s after the release counts as earlier, both in moving a release and in holding it back.

**Cost.** A refund that really is up to 10 s later comes first too.

**Test.** `FeedOrderTest.aReleaseComesAfterAnEarlierRefundWhicheverClockIsAhead`.

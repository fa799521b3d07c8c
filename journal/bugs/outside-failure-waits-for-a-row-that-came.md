# outside-failure-waits-for-a-row-that-came

**Found by** running `BreakResolutionTest` on other seeds, of which 3 in 10 failed.

**How it showed.** A refund that was made outside the cluster failed. For up to 10 s the gateway's balance and the clearing account had the refund and not its failure. The first guess was a double count, but the figures became right by themselves.

**Cause.** A failure's row that is alone waits out the feed's grace for its operation's row. It did so even when that row had already become a break.

**Fix.** `FailureRow.withoutOwner` reports it as soon as that break exists.

**Cost.** None.

**Test.** `BreakResolutionTest`, which now passes on 40 seeds of 40.

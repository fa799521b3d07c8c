# fee-rows-keep-reconcile-behind

**Found by** a model-run test of the books. 0.3.0 has it too.

**How it showed.** The gateway wrote a `fee` row for each capture, at 20 checkouts a second. `lag_ms` grew with the clock, and `tpay reconcile` exited 1 with "didn't reach the present", though all was booked.

**Cause.** A round of matching that booked any row vouched for no time at all. With such a row in every round, no round did. Failures that were being handed to another shard, or that waited for their operation, did the same.

**Fix.** Each row that is looked into keeps the last time at which the feed lacked it. A round that leaves it open vouches for that time. It costs nothing, and no stored form changes.

**Test.** `MatchingTest.aFeeInEveryRoundHoldsBackOnlyItsOwnTime`.

# burst-of-refunds-outruns-the-first-36

**Found by** a model-run test of the fix of [burst-of-refunds-ends-late](burst-of-refunds-ends-late.md).

**How it showed.** On busy CPUs, 67 to 121 of 200 refunds were accepted for a gateway that takes one a second.

**Cause.** A refund held its place for 100 ms before its commit, and 200 ms after. Both faded before the first refusal was counted, and the waiting requests took the room.

**Fix.** They fade in 500 and 1,500 ms, of which the first went back to 200 when payouts beyond a balance got 429 after a failover. That alone still took 123: the first limit that is learned counts on 50 calls a second, and it lifted the window. Now only a declared rate does.
Counting all open calls under a learned limit let stuck refunds keep others out, so there only the young ones count. One busy run then took 63, so the window is 33, and fades in 2,000 ms.

**Cost.** A node that has shown no pace takes about 55 requests a second that open no call, such as payouts beyond a balance.

**Test.** `GatewayBudgetTest.theFirstLimitThatIsLearnedLiftsNoWindow`, and `StuckPaymentsTest.aBurstOfRefundsEndsInTimeThoughCommitsAreSlow`, which passed before too.

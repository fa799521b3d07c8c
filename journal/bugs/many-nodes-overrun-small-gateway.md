# many-nodes-overrun-small-gateway

**Open.** **Found by** `ManyNodesBudgetTest`.

**How it shows.** 1,000 nodes get three times the load of a gateway that takes 100 calls a second, and the budget's owner dies with half of them.
Under 10% of the calls should be refused, and no checkout should be open 15 s after the load ends.

| The rate is | Seeds | Calls refused | Capacity used | Checkouts still open | Slowest that ended |
| --- | --- | --- | --- | --- | --- |
| Learned | 1 to 4 | 28 to 34% | 93 to 100% | 0 to 3 | 27 s |
| Declared | 1 to 3 | 8 to 9% | 88% | 0 to 2 | 27 s |

**Cause.** By reading the code, each node's bucket saves up one request, however small its share. A thousand idle nodes so hold ten seconds of this gateway's capacity, which no lease takes back.

**What was tried.** Only declaring the rate, which cures most refusals but not the slow checkouts. The saved request is what lets a checkout at an idle node start at once when the gateway has room.
The [owner](../gateway-budget.md) would have to hand out single turns in its place, and that wasn't built.

**Test.** `ManyNodesBudgetTest.aGatewayIsSharedByMoreNodesThanItTakesCallsASecond` is the first row, and is expected to fail.

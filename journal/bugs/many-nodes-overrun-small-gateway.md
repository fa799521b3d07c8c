# many-nodes-overrun-small-gateway

**Found by** `ManyNodesBudgetTest`.

**How it showed.** 1,000 nodes got three times the load of a gateway that takes 100 calls a second, and the [budget](../gateway-budget.md)'s owner died with half of them.

| The rate is | Seeds | Calls refused | Capacity used | Slowest checkout |
| --- | --- | --- | --- | --- |
| Learned, before | 1 to 4 | 28 to 34% | 93 to 100% | 27 s |
| Learned, after | 1 to 5 | 2 to 5% | 85 to 91% | 12 s |
| Declared, before | 1 to 3 | 8 to 9% | 88% | 27 s |
| Declared, after | 1 to 5 | 2 to 11% | 82 to 95% | 17 s |

**Cause.** Each node's buckets saved up one request and one checkout, however small its share. A thousand idle nodes so held ten seconds of the capacity, and went on spending it after a cut.
And a node looked for a new owner only when it had a call to report, which one with no share never had.

**Fix.** While the rate is used up, and is less than one request a second for each node, an idle node neither asks for a turn nor keeps one. Only as many nodes as the gateway takes calls in a second may admit work by its share, drawn anew in each round.
A node with a queue looks for an owner.

**What failed.** Bounding only the admission left 9 to 29% refused on 400 nodes at 40 calls a second. Not asking for turns as well, but keeping the saved one, left 33 to 40%.

**Cost.** In that state each call needs a turn from the owner. When the owner dies, only about a third of the rate flows for the 3 s until the next.

**Test.** `ManyNodesBudgetTest.aGatewayIsSharedByMoreNodesThanItTakesCallsASecond`. It asks for 85% of the capacity, which one of the five seeds barely has.

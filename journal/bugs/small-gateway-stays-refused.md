# small-gateway-stays-refused

**Open.** **Found by** a model's reading of this project's manual and journal.

**How it shows.** At a gateway that takes 100 calls a second or fewer, overloaded nodes can go on having up to 60% of their calls refused. The gateway's capacity is all used, and no answer is wrong.

**Cause.** A node tests for strays by lowering its own rate. While the other nodes overload the gateway, that hardly lowers the share refused, so it lifts its limit.

**What was tried,** in the model of `AdaptiveRateLimitTest`. The first two columns are the mean share refused in 30 starts at 100 calls a second. The last is the worst share of the demand that gets through among 50% real strays.

| Rule | 12 nodes | 3 nodes, no retries | Among strays |
| --- | --- | --- | --- |
| As it is | 59% | 26% | 96% |
| Samples four times as large | 34% | 9% | 66% |
| A smaller gain counts as a help | 44% | 19% | 47% |
| The share of strays is forgotten over 1,000 calls | 37% | 9% | 5% |

Each trades refused calls, which cost only a retry, for refused checkouts, so none was kept. A fix needs the nodes to share what they see.

**Tests.** `AdaptiveRateLimitTest.theRateFollowsASmallCapacityThoughNothingComesBack` and `twelveNodesShareASmallGateway`, both expected to fail.

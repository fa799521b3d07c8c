# small-gateway-stays-refused

**Fixed.** **Found by** a model's reading of this project's manual and journal.

**How it showed.** At a gateway that takes 100 calls a second or fewer, overloaded nodes could go on having up to 60% of their calls refused. The gateway's capacity was all used, and no answer was wrong.

**Cause.** A node tests for strays by lowering its own rate. While the other nodes overload the gateway, that hardly lowers the share refused, so it lifts its limit.

**What failed,** in the model of `AdaptiveRateLimitTest`. The first two columns are the mean share refused in 30 starts at 100 calls a second. The last is the worst share of the demand that gets through among 50% real strays.

| Rule | 12 nodes | 3 nodes, no retries | Among strays |
| --- | --- | --- | --- |
| As it was | 59% | 26% | 96% |
| Samples four times as large | 34% | 9% | 66% |
| A smaller gain counts as a help | 44% | 19% | 47% |
| The share of strays is forgotten over 1,000 calls | 37% | 9% | 5% |

Each trades refused calls, which cost only a retry, for refused checkouts, so none was kept.

**Fix.** The nodes share no messages, but they share the time of day. In a `JointTrial`, all that take many refusals for strays send at a quarter of their rate for the same second. Overload ends for that second, and strays don't. Each node sums the evidence over its trials, and sets a limit at odds of about 1,000 to 1.

| In three other seeds of the model | 12 nodes | 3 nodes, no retries | Of 120 starts among 30% or 50% strays, those that got under 95% through |
| --- | --- | --- | --- |
| Before | 54 to 57% | 19 to 23% | 4 to 9 |
| After | 18% | 7 to 8% | 3 to 6 |

Trials under a limit too, or a limit that was held for two minutes after one, again cost checkouts among strays. Trials before a node had taken anything for strays failed `waiting-crowd`.

**Cost.** A small shop with over 15% of strays has its calls delayed by up to a second, once in 4 s at first and then once a minute. Admission ignores the trial, so it refuses nothing for it. Nodes whose clocks are a second apart learn nothing from it, and behave as before.

That code has since been replaced by [one budget](../gateway-budget.md) for each gateway.

**Tests.** `RatekeeperTest.aSmallGatewaysLimitIsSeldomTakenForStrays` and `ManyNodesBudgetTest`.

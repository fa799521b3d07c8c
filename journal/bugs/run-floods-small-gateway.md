# run-floods-small-gateway

**Found by** a model's run of `payout-run` with more seeds.

**How it showed.** In 9 seeds of 100, the gateway refused over 10% of the calls, or over 3% of the checkouts got 429. No answer was wrong.

**Cause.** Whenever a node had no limit, at a run's start and at each trial, the run opened 36 payouts at once and refilled them at each answer. That is three times what a gateway of 50 calls a second takes. The refusals cut the other nodes' limits.
Those then fell so low that the nodes took the full gateway for a payout service in trouble, and lifted them.

**The first fix,** since deleted. `RunPace` starts a run slowly, and keeps it near the last limit for a minute after that is lifted. A low limit shows strays only by all the checkouts' calls under it, and the share that was taken for strays no longer grows with an overload.

**What failed.**

| Tried | Result |
| --- | --- |
| After a lift the run doubles in 2 s, and refusals don't slow it | 5 seeds of 200 failed, against 14 |
| A run stops while many payouts are refused | It swung, and kept up to 12% refused without ever getting a limit |
| A burst of refusals cuts the run without a floor | The run left a third of the spare calls unused |
| A node with few checkouts always sets a limit first | 3 seeds of 300 failed at 50 calls a second, against 7. But a quiet shop lost up to 22% of its checkouts to a slow refund service |

**Its cost.** A run takes about 6 s to reach 150 payouts a second on a node. Among strays it [stays slow for a minute](strays-slow-a-run-for-a-minute.md) after a limit.

**What that left.** 9 of 300 new seeds still failed, such as 2024: up to 15% of the calls are refused, or up to 5% of the checkouts. In those that were traced on the way, nodes with few checkouts still took a full gateway for a payout service in trouble, or each other's excess for strays.
With those two checks left out, all nine ended every checkout, and the gateway made no operation twice.

**Fix.** With [one budget](../gateway-budget.md), a run fills only half a second of the whole cluster's queue, and no node lifts a limit alone. 20 new seeds passed.

**Test.** `RareSeedsTest.aRunDoesNotFloodASmallGateway`.

# polls-after-a-limit-keep-checkouts-out

**Found by** a model's run of `pending-payouts` with seeds 2001 to 2300.

**How it shows.** Six times as many payouts are pending as the gateway takes calls in a second. In 7 seeds, 1 to 7% of the checkouts get 429. With that check left out, every accepted payment of those seeds ended, and the gateway made no operation twice.

**Cause,** in the three seeds that were traced. The node that has the payouts sees no refusal for 20 s, and lifts its limit. Its polls' share then doubles every 4 s, and hundreds are queued, so they fill the gateway.
The other nodes meet the refusals, cut their limits to half of what their checkouts need, and take about 8 s to recover. [A crowd's reads](crowd-of-reads-keeps-checkouts-out.md) have the same cause. Forgetting a limit more slowly would leave the polls slow after it has really ended.

**Fix.** With [one budget](../gateway-budget.md), any node's refusals cut the polls on all nodes, and checkouts are served first. 20 new seeds accepted every checkout.

**Test.** `RareSeedsTest.pollsOfPendingPayoutsKeepNoCheckoutOut`.

# nodes-overrun-gateway-before-upgrade

**Open.** **Found by** the simulation's suite `brownout-before-upgrade`.

**How it shows.** A cluster that is still at the feature level of 0.4 gets three times the load that its gateway takes. At most 10% of its calls should be refused.

| Run | Seeds | Calls refused |
| --- | --- | --- |
| `brownout-before-upgrade` | 1 to 30 | 7.0% on average. Seeds 12, 15 and 26 fail, with 12.2%, 11.6% and 11.3% |
| `ManyNodesBudgetTest`'s model, 12 nodes at 100 calls a second | 1 to 10 | 16 to 39%. The whole capacity was used, and the slowest checkout took 28 s |
| The same with 30 nodes | 1 | 82%. One checkout took 47 s, and 330 were still open 15 s after the load ended |

**Cause.** The [budget](../gateway-budget.md) has no common owner until every node runs 0.5, so each node learns a limit alone. It can take its peers' excess for stray refusals, and it never goes
below 8 requests a second, which on 13 nodes is more than this gateway takes. That comes from reading the code: the failing seeds weren't traced.

**What was tried.** A node alone needs five vain cuts, not two, before it lifts its limit. That removed the suite's runs with 55 to 62% refused.

**Tests.** `ManyNodesBudgetTest.fewCallsAreRefusedBeforeTheUpgrade` is the second row, and is expected to fail. The suite keeps its limit of 10%, so about one seed in ten fails.

# nodes-overrun-gateway-before-upgrade

**Found by** the simulation's suite `brownout-before-upgrade`.

**How it showed.** A cluster that was still at the feature level of 0.4 got three times the load that its gateway takes. Seeds 12, 15 and 26 of 30 had 11 to 12% of their calls refused, where 10% are allowed. A model of 30 nodes had 82%.

**Cause.** The [budget](../gateway-budget.md) had no common owner until the level rose, so each node learned a limit alone. In seeds 12 and 26, five and four nodes kept cutting each other down to about their floor of 8 requests a second,
at a gateway of 50. In seed 15 one took its peers' excess for stray refusals, and lifted its limit.

**Fix.** The nodes that run 0.5 share the budget at once. It is soft state, and 0.4 ignores a question on a topic that it doesn't know, so this message needn't wait for the level. The same 30 seeds pass, with 5.2% refused on average.

The suite now has no node that limits itself alone. So the limiter of 0.4.0 was put into `ManyNodesBudgetTest`'s model once, with a gateway of 100 calls a second and seeds 1 to 4:

| Nodes | Of which run 0.4 | Calls refused before | After |
| --- | --- | --- | --- |
| 12 | 0 | 18 to 30% | 3 to 4% |
| 12 | 4 | 17 to 27% | 7 to 9% |
| 12 | 9 | 14 to 35% | 12 to 16% |
| 12 | 12 | 18 to 34% | |
| 30 | 0 | 78 to 82% | 3 to 5% |
| 30 | 10 | 77% | 11 to 18% |
| 30 | 15 | 69 to 73% | 24 to 55% |
| 30 | 25 | 63 to 65% | 46 to 59% |
| 30 | 30 | 49 to 63% | |

Four real nodes of 0.4.0 were also restarted as 0.5, one in each 35 s, at three times their gateway's capacity. The audit was clean, and 5.8% of the calls were refused.

**What failed.** An owner that heard most nodes still took the excess of the old ones for strays: 30 to 63% refused, with 10 old nodes of 30. Below the level it now needs five vain cuts unless it hears all.

**What is left.** Many nodes of 0.4 overrun a small gateway as they always did. With 15 of 30 upgraded, one seed still had 226 checkouts open 15 s after the load ended.

That rest is in the limiter of release 0.4, on nodes that still run it, so no later build can mend it. They read neither the shared budget nor a [stated rate](../stated-account.md). Three ways round it were weighed, and none was built:

- Upgraded nodes could leave the whole gateway to the old ones. Fifteen old nodes at their floor of 8 a second already pass a gateway of 100.
- The directory could take leaders off old nodes. The first upgraded node would then lead every shard, at the same peak.
- This release could refuse to share a cluster with 0.4. That trades late payments at a peak for downtime in every such upgrade.

No money moves twice, and no answer is wrong. The guide to upgrading says to do it outside a peak. Upgraded nodes keep to their share of a stated rate at any level.

**Closed** by the third way: since 0.7, [nodes of 0.4 are no peers](../upgrade-floor.md). The suite and the model's case went with them.

**Tests.** `PeerNetworkTest.aPeerBelowTheFloorGetsNoProof`. `BindingUpgradeTest.aStatedRateHoldsBeforeTheLevelRises`.

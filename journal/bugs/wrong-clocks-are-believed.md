# wrong-clocks-are-believed

**Found by** a model's reading of this project's manual and code. **Fixed.**

**How it showed.** Nodes that started with clocks which were all ahead voided holds and released funds early, and the ledger's time never goes back.

**Cause.** A start has no earlier offset to go by: see [the time of day](../cluster-clock.md). With no `Date` from a gateway, clocks were believed up to two weeks past the last run.

**Fix.**

- Nodes whose clocks are over five minutes from their last run lead no payments until a running peer, a gateway or an operator tells the time. The directory runs meanwhile, so `confirm-time` works.
- A new cluster waits while its clocks are ahead of a gateway's `Date`.
- A node with an empty folder confirms no time to peers that are waiting.
- `confirm-time` counts only at the node that was asked, and the others follow that node. One that heard of it late used to take it for the present.

**What failed.** An earlier fix went on from the time of the last run, which holds expiries and releases back. But if the stop was real, entries are then dated too early, and each new hold expires early by the length of the stop once the time is confirmed. Only waiting is right in both histories.

**What was built and undone.** The nodes first waited even if their gateway answered without a `Date`. Each real stop then needed an operator, and two older checks on real processes, which restart up to three days later, never got a cluster.
So in 0.6 a majority's clocks dated payments there for up to four days, as a guess under which no hold expired and no funds were released. That took a health check, two flags in each reading and [a bug of its own](undated-stop-stops-later-restarts.md), and still misdated entries.

**Since 0.7 `Date` is required,** and all of that is gone. An answer without one, such as a proxy's error, counts as none. A node with no last run, as after `init` or a restore, also waits for a `Date`: it used to believe its peers' clocks if they answered before the gateway did.

**What has no fix.** If the gateway's clock errs with most of the nodes', every source agrees. No rule can tell that from right clocks.

**Cost.** After a stop of all nodes for over five minutes, and at a cluster's first start, no shard of payments is led until a gateway answers or an operator confirms the time.

**Test.** `UnwitnessedTimeTest`, and `ClusterClockTest.aStartFarFromTheLastRunWaitsForAWitness` and `aFirstStartWaitsForTheServiceAndWhileTheClocksAreAheadOfIt`.

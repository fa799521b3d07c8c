# wrong-clocks-are-believed

**Found by** a model's reading of this project's manual and code. **Fixed** beside an adapter that sends `Date`, and narrowed beside one that doesn't.

**How it showed.** Nodes that started with clocks which were all ahead voided holds and released funds early, and the ledger's time never goes back.

**Cause.** A start has no earlier offset to go by: see [the time of day](../cluster-clock.md). With no `Date` from a gateway, clocks were believed up to two weeks past the last run.

**Fix.**

- Nodes whose clocks are over five minutes from their last run lead no payments until a running peer, a gateway or an operator tells the time. The directory runs meanwhile, so `confirm-time` works.
- A new cluster waits while its clocks are ahead of a gateway's `Date`.
- A node with an empty folder confirms no time to peers that are waiting.
- `confirm-time` counts only at the node that was asked, and the others follow that node. One that heard of it late used to take it for the present.

**What failed.** An earlier fix went on from the time of the last run, which holds expiries and releases back. But if the stop was real, entries are then dated too early, and each new hold expires early by the length of the stop once the time is confirmed. Only waiting is right in both histories.

**What was built and undone.** The nodes first waited even if their gateway answered without a `Date`. Each real stop then needed an operator, and two older checks on real processes, which restart up to three days later, never got a cluster.
Beside such an adapter, a majority's clocks still date payments for four days, where it was fourteen.

But such a time stays a guess, and what can wait for a witness does: no hold expires, and no funds are released. A guess isn't saved as the last run, so a restart ends no doubt, and a node with an empty folder takes the doubt over from its peers.
Entries are still dated by the wrong clocks, and open checkouts and challenges time out by them.

**What has no fix.** If the gateway's clock errs with the nodes', or a new or restored cluster hears no `Date`, every source agrees. No rule can tell that from right clocks.

**Cost.** After a stop of all nodes for over five minutes, payments wait for a gateway. If no adapter sends `Date`, expiries and releases wait for `confirm-time`, and after a stop of over four days so do payments. [Days of running](undated-stop-stops-later-restarts.md) on a guess count as part of that stop.

**Test.** `UnwitnessedTimeTest`, `UndatedStopTest`, and `ClusterClockTest.aStartFarFromTheLastRunWaitsForAWitness` and `aFirstStartWaitsWhileTheClocksAreAheadOfTheService`. `clocksADayAheadAreNotBelievedBesideAServiceWithNoDate` is expected to fail.

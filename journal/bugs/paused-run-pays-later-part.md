# paused-run-pays-later-part

**Found by** a model-run test on real processes.

**How it showed.** A second part was paid 10 s after `pause payouts`.

**Cause.** A later part started in the commit that settled the one before. `apply` can't see the cluster's settings, or a gateway's health and budget.

**Fix.** [It waits for a step](later-part-goes-to-retired-gateway.md). A hold on all sellers now makes it wait too, where it was skipped.

**Test.** `DividedRunTest.theRestWaitsWhilePayoutsAreStopped`.

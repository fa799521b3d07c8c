# run-leaves-its-place-in-the-payout-queue

**Found by** a model-run test of a fix. No release had the bug.

**How it showed.** With nodes 20 ms apart, a run of 24 sellers took 42 s, and most single payouts got 503 meanwhile.

**Cause.** A shard queued for another step before its last was applied. Nothing used that place, so it stood for 8 s.

**Fix.** A place that no step uses at once is given up.

**Test.** `GatewayFundsTest.aRunBetweenDistantNodesLeavesNoPlaceInTheQueue`.

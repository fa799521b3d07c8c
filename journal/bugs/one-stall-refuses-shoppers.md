# one-stall-refuses-shoppers

**Found by** a model-run test of [the fix that caused it](trial-reads-swamp-a-queueing-gateway.md). It was never released.

**How it showed.** A gateway with no limit paused once, for a second. For 40 s, two thirds of the orders that allow a challenge got 429.

**Cause.** All the trial's reads that were open in the pause were late, and passed for a queue.

**Fix.** Only reads that left after the first late answer count.

**Cost.** A true queue shows later by one late answer's time.

**Test.** `ShopperDeadlinesTest.norDoesOnePause`.

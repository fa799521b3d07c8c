# rereading-misses-a-failure-behind-a-wrong-row

**Found by** a model-run test of a fix, on real processes.

**How it showed.** A capture of 1,000 had a row of 990. It failed late, its callback was lost, and its seller was paid.

**Cause.** [Reading it again](late-failure-without-callback-is-unseen.md) told of a failure with the row's amount, which fitted no step.

**Fix.** The terms come from the read. We first searched for them, which the simulation's fence took for a call about another shard's checkout.

**Test.** `RereadingTest.aFailureHasItsOperationsAmountThoughItsRowIsWrong`.

# overdrawn-after-late-failure-passes

**Found by** a model-run test of the books.

**How it showed.** A sale was paid out and then its capture failed, so the gateway was overdrawn, and `reconcile` exited 0. After a failed refund was made again, it reported an overdraft that wasn't there.

**Cause.** A gateway's balance was the sum of its feed, which had no failures.

**Fix.** Each shard's leader adds up the failures among its late facts, by gateway (`FailureTotals`), and the status adds those to the feed's sum. Summing the failures' rows would have been simpler, but an adapter needn't write them.

**Cost.** A new leader reads its shard's late facts once, and `reconcile` waits for that. A longer status between nodes, from the level of 0.4.

**Test.** `ReconcileIT.noRowStopsTheFeedAndAFileWithEveryTypeReconciles`, and the simulation's `reconcile` suite, which compares the balance with the gateway's.

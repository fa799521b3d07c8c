# slow-commits-stop-releases-and-deadlines

**Found by** a model-run test of the core.

**How it showed.** With nodes 180 ms apart and 120 checkouts a second, no timed release, deadline or read of a shopper happened until the load stopped.

**Cause.** Those duties took a step only while the oldest uncommitted batch was under 100 ms old. That age includes the commit's own round trip and sync, so on a busy shard it never fell so low. Reconciliation, a split's copying and a restored shard's reading of checkouts had the same test.

**Fix.** `BackgroundPace`, which all of them use, lets a duty take a step every 100 ms however slow the commits are.

**Cost.** An overloaded shard still does that much background work: up to 640 deadlines or releases a second.

**Test.** `ShopperDeadlinesTest.deadlinesFireWhileEveryCommitIsSlow`, for deadlines and releases. The other duties have no test of their own for it.

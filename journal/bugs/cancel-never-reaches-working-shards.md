# cancel-never-reaches-working-shards

**Found by** a model-run test of the books.

**How it showed.** With some ledger shards down, a run was started and canceled under a hold. Twenty seconds later the hold was released, and the shards that had worked all along paid their sellers.

**Cause.** The home shard sent one notice to all shards, and the next only when all had answered. The start reached the working shards, and the cancel queued behind it for as long as one shard was down.

**Fix.** `NoticeCourier` keeps a place for each shard. A shard gets all that it lacks in one commit, so one that comes back takes no step between a run's start and its cancel.
See also [canceled-run-pays-after-release](canceled-run-pays-after-release.md).

**Cost.** None beyond that entry's.

**Test.** `RunCancelTest.aShardThatIsOutOfReachKeepsACancelFromNoOther`.

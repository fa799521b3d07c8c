# trailing-archive-loses-more

**Found by** a drill on overloaded CPUs. **Partly fixed, and open.**

**How it showed.** A trailing archive lost 11 s, where the aim is 5. One shard without a leader stopped the protection of all.

**Cause.** A cut needed every shard's leader and uploads.

**Fix.** While a shard is silent, the last cut is extended for the others (`Cutting`). A restore posts what a silent ledger shard lacks from the outboxes, dated at the last whole cut. The lag that is reported stays the age of that cut.

**What is left.** No ledger shard may be newer than a checkout shard, so a silent checkout shard still holds all ledger shards back. A shard whose leader has changed stays back too, and a new leader of the directory has no cut to extend.
Overload still lengthens the loss. Refusing new work while the last cut is old would end all three, but this kind of archive promises that nothing waits for it, and the other kind is that refusal.

**Test.** `TroubledStoreTest.oneShardWithoutALeaderLeavesTheOthersProtected`. `soDoesACheckoutShard` is expected to fail.

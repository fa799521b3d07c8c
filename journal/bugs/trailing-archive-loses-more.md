# trailing-archive-loses-more

**Found by** a drill on overloaded CPUs. **Open.**

**How it showed.** A trailing archive lost 11 s, where the aim is 5. One shard without a leader stops the protection of
all.

**Cause.** A cut needs every shard's leader and uploads.

**Fix.** None was built. Refusing new work while the last cut is old would stop all payments with one shard or the
store, which is what this kind of archive exists to avoid. Left to try is a cut that keeps a leaderless shard's last
entry, once a later leader has shown that nothing followed it.

**Test.** `TroubledStoreTest.oneShardWithoutALeaderLeavesTheOthersProtected`, which is expected to fail.

# split-waits-for-a-trailing-store

**Found by** a model-run test, as a lead. **Fixed.**

**How it showed.** While a trailing archive's store was down, a split never began to copy.

**Cause.** A starting replica asks the archive how far its log went, and so did those of the new shard.

**Fix.** A child that current settings show as new has nothing there, and doesn't ask.

**Test.** `TroubledStoreTest.aShardSplitsWhileATrailingStoreIsDown`.

# read-error-ends-the-scrub

**Found by** a model-run test. **Fixed.**

**How it showed.** One segment that gave a read error stopped its shard's scrub for good, while `archive status` exited 0.

**Cause.** The read was repeated without end, as if the whole store were down.

**Fix.** An object that fails five reads, while the store answers other calls, counts as damaged and is written again.

**Test.** `TroubledStoreTest.andHistoryThatGivesReadErrors`.

# empty-listing-sweeps-needed-logs

**Found by** a model-run test on real processes. **Fixed.**

**How it showed.** After falsely empty listings, the cluster deleted logs that a restore needed.

**Cause.** A shard with no listed base seemed to need no log.

**Fix.** A sweep deletes nothing more once a listing is empty, or lacks the newest object that the last sweep saw.

**Test.** `TroubledStoreTest.emptyListingsDeleteNothingThatIsNeeded`.

# trailing-lag-restarts-with-the-nodes

**Found by** a model-run test on real processes. **Fixed.**

**How it showed.** After restarts in an outage, the lag read 12 s where a restore lost 90.

**Cause.** Each new leader dated the last cut as now.

**Fix.** A cut that is 5 s old is noted in the directory, until the next is taken.

**Test.** `TroubledStoreTest.theLagOfATrailingArchiveOutlivesRestarts`.

# scrub-skips-history-from-before-take-over

**Found by** a model-run test. **Fixed.**

**How it showed.** After a take-over, a lost segment of the old cluster was neither mended nor reported, and no restore worked.

**Cause.** The scrub listed only the cluster's own folder, where one empty segment stands for all that it has inherited.

**Fix.** It follows that segment into each predecessor's folder, and mends there (`StoredHistory`). Each round reads one segment more.

**Test.** `TroubledStoreTest.soIsHistoryFromBeforeTwoTakeOvers`.

# stale-leader-encloses-nothing

**Found by** reading the code. **Fixed.**

**How it showed.** A leader that had not heard of `keep-local` committed the repeat of an old order. A replica that had evicted the order stopped until it was repaired.

**Cause.** Commands brought their finished checkouts along only if the leader's own settings showed an eviction.

**Fix.** They do so in every cluster that has an archive. A refund or a repeat then takes one more record in the log.

**Test.** `EvictedCopiesTest.aLeaderThatHasNotHeardOfTheEvictionCostsNoRepair`.

# spare-store-is-empty-unnoticed

**Found by** a model-run test on real processes. **Fixed, and never released.**

**How it showed.** A cluster that had evicted history was given a second store, and `archive status` exited 0. A minute later the first store was lost, and 20 of 20 old checkouts with it.

**Cause.** Only the scrub made those copies. It first ran five minutes into a leader's term, and the status left it out.

**Fix.** A leader fills the second store as soon as it leads, or the store is named. The status reports the bytes that are left as a problem, and so exits 1. After a take-over, reads also take the copies that earlier clusters put there.

**Cost.** A listing and one segment's read at each change of leader.

**Test.** `EvictedCopiesTest.aSecondStoreThatIsNamedLaterIsFilledAtOnceAndReportedUntilThen`.

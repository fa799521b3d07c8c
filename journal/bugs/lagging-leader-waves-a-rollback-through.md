# lagging-leader-waves-a-rollback-through

**Found by** a model-run test of [the comparison after a restart](all-old-disks-deny-sales.md), on real processes. **Fixed.**

**How it showed.** Two nodes started on old copies beside a third that had been cut off. It heard them five seconds apart, and led with no comparison. Over 20 sellers were paid twice.

**Cause.** A running replica fell into doubt only if it heard a majority doubt within one second.

**Fix.** Each report says whether its sender is assured, so a starting replica sees for itself whether a majority isn't. Every peer that hears so from just one falls into doubt too.

**Cost.** None.

**Test.** `RolledBackTest.norTwoThatTheThirdHearsOneAfterTheOther`.

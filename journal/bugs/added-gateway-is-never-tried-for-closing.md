# added-gateway-is-never-tried-for-closing

**Found by** a model-run test of a fix, on real processes.

**How it showed.** A gateway that was added without a profile got no [trial](default-profile-promises-bounds.md), and two broken bounds paid twice there.

**Cause.** Its entry is stored with the standard profile, which passed for a declared one.

**Fix.** For an added gateway, the standard profile counts as none. That covers the entries of 0.5 too.

**Since 0.7.** It [states](../stated-account.md) whether it closes keys, so the trial is gone.

**Test.** `StatedClosingTest.soDoesAGatewayThatIsAdded`.

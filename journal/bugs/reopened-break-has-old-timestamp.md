# reopened-break-has-old-timestamp

**Found by** a model-run test on real processes. **Fixed.**

**How it showed.** A break was written off, and a second chargeback opened it again. That event was dated before the resolution's, so a reader that goes by timestamps took the break for resolved.

**Cause.** Every `break.opened` had the time at which the break was first found. An open break whose amount changed had the same fault.

**Fix.** The event has the time of its own version, which every release has stored. Its id is as before.

**Test.** `BreakResolutionTest.eachEventOfABreakHasItsOwnTime`.

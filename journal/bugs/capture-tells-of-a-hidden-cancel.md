# capture-tells-of-a-hidden-cancel

**Found by** a model-run test of the fixes to restores. It was never released.

**How it showed.** A capture that crossed a cancel got 409 `already_compensated`, and a later read gave `authorized`.

**Cause.** The leader looked for a hidden undoing when it admitted the capture, and the cancel had yet to be applied.

**Fix.** The state machine gives the 503 itself, so no order of the two can matter.

**Test.** `UntracedTest.norIsTheCancelOfAHoldWithOneLeg` reaches that rule. It doesn't play the race.

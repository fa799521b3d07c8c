# failure-row-first-opens-two-false-breaks

**Found by** a model-run test of the late-fact fixes. The fix of [stray-failure-row-is-no-break](stray-failure-row-is-no-break.md) caused it.

**How it showed.** A reversal succeeded and failed before the node heard of it, and a second attempt paid the shopper. The failure's row came 3 s before the refund's. Two breaks opened and stayed open, and the failure was never listed.

**Cause.** A failure's row for an operation that no step has was a break at once. The operation's row was then made a second break, so that their entries would cancel.

**Fix.** The row waits 5 s for its operation's, as other rows do. If that comes later, it books the failure, which [completes the break](failure-row-before-callback-is-taken-twice.md), and so closes it as `matched`.

**Cost.** `reconcile` waits those 5 s too.

**Test.** `MatchingTest.aFailuresRowMayComeBeforeItsOperations`.

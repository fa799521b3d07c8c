# slow-rejections-strand-refunds

**Found by** a model-run test of the fixes to calls in doubt and to admission.

**How it shows.** The gateway takes 400 ms to reject each of 40 refunds, and a split or a clean restart comes in their first 10 s. Nine stayed `pending` with `needs_operator`.

**Cause.** `CallSafety.note` tells the next leader that all copies were rejected only if none is under way, and nothing passes that last answer on.

**Fix.** The last leader sends a further note when such a copy is rejected or throttled. That none of its copies ran stays true whatever the next leader has sent since, so the note counts even then. A node that is told to stop waits for those answers, within the 5 s that it allows its hand-over.
The same mistake left out refunds and payouts that were still queued or had only been throttled, so those get a note too.

A note also said that every copy was rejected when a later one had just succeeded, and that outcome wasn't committed yet. A call whose operation has shown gets no note now. That was read in the code, and has no test.

After a crash, or an answer that takes longer than the stop, the copy is one that went unanswered. No rejection fails such a refund, since the copy may still run.
Where the adapter closes keys, which nodes [find out by themselves](default-profile-promises-bounds.md), that copy is barred and the refund fails (`FoundClosingTest`).
Elsewhere it must wait. A request that is held up while a bad deploy rejects its repeats gives the same answers for any length of time, and would pay after the refund had read `failed`.

**Cost.** A stop can take up to 5 s longer while the gateway is slow to answer refunds or payouts. The notes need level `V0_4`.

**Test.** `GivenUpCallsTest`: `slowlyRejectedRefundsFailAcrossAPlannedRestart`, `slowlyRejectedRefundsFailAcrossASplit` and `refundsThatWereOnlyThrottledBeforeAPlannedRestartFailWhenTheyAreRejected`. `aRefundWhoseLastCopyGoesUnansweredAfterTheHandOverDoesNotFail` holds the limit, and `slowlyRejectedRefundsFailAcrossACrash` is expected to fail.
The simulation's planned restart killed the node 1 s after the hand-over. It now first waits as the real process does.

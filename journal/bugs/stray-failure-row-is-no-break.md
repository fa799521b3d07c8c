# stray-failure-row-is-no-break

**Found by** a model-run test of the late-fact fixes. The fix of [late-failure-without-callback-is-unseen](late-failure-without-callback-is-unseen.md) caused it.

**How it showed.** A `capture_failure` row with a capture's reference but an id of its own was neither booked nor a break, and the seller was paid. A row of 400 for a failure booked as 1000 was passed over too.

**Cause.** `FailureRow` took a row for done if its step had another operation, or if any late fact had its id.

**Fix.** A failure's row for an operation that the step doesn't have waits while that operation's own row does. Then it is reported, and the shard, which has applied the earlier row by then, makes it a break unless the failure is booked.
One that is booked with another amount or currency is a break for the difference. The other orders came later: [the row before the callback](failure-row-before-callback-is-taken-twice.md), and [before its operation's row](failure-row-first-opens-two-false-breaks.md).

A first try looked for the operation's row only among the stragglers, which it joins 5 s after the failure's, and so made false breaks.

**Cost.** One more look-up for such a row.

**Test.** `MatchingTest.aFailuresRowThatDiffersFromWhatIsBookedIsABreak`. `anOperationThatNoSagaHasCancelsOutWithItsFailure` guards the rows that must not be breaks.

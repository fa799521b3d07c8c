# settle-overtakes-read-of-row

**Found by** a model-run test for [settle-ignores-bad-row](settle-ignores-bad-row.md), which failed a payout sooner than it should have. The first guess, that the row had dropped out of the waiting ones, was wrong.

**How it showed.** A payout was made, the search lagged, and the feed had its row. Reads by id got 502. After `stuck settle --failed` the payout failed, so the seller could be paid again.

**Cause.** `InFlightCall.findsInFeed` started the read, and then answered from a field that starting the read had cleared. So the empty search was judged too. The call also got a second timer.

**Fix.** It answers from what it found before the read.

**Cost.** None.

**Test.** `AbsenceTest.norWhileThatPayoutCannotBeRead`.

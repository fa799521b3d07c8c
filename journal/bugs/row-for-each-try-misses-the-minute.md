# row-for-each-try-misses-the-minute

**Found by** a model-run test of the fix for [unknown-row-strands-payment-for-good](unknown-row-strands-payment-for-good.md).

**How it showed.** The gateway rejected a payout and a refund, and noted each of 8 tries in a row of its own type. They failed after 112 s.

**Cause.** Each row's id must be disowned twice, 20 s apart. A call read one id in each round of search, pause, read and pause, so each row cost about 12 s.

**Fix.** After a read that is disowned, the call at once reads the next such row that is unread or due (`OwnRows.onRead`). What counts as proof is unchanged.

**Cost.** Those reads have no pause between them. Each row adds two at most, and any other answer ends the run.

**Test.** `AbsenceTest.norDoesOneForEachTry`.

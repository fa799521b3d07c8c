# bad-row-blinds-the-witness

**Found by** a model-run test of the fixes to the clients and the console.

**How it showed.** The gateway made a payout, answered 500, and its search lagged. The payout's row had a stray comma. The node took the feed for proof that nothing was made, and paid again.

**Cause.** A row that didn't fit lost its reference. One with a bad amount kept it, but became a break at once, and the proof looks only at rows that wait.

**Fix.** Such a row keeps any reference of ours that it has, and waits while that call is open. The feed vouches for no call that has one.

**Cost.** Its break opens only once the call has ended.

**Test.** `AbsenceTest.aRowThatIsNotUnderstoodStillShowsThatSomethingWasMade`.

# failure-row-before-callback-is-taken-twice

**Found by** a model-run test of the late-fact fixes. It is the second case of [stray-failure-row-is-no-break](stray-failure-row-is-no-break.md) in the other order.

**How it showed.** A capture of 1,000 failed. Its row said 400, and its callback, 8 s later, 1,000. Clearing fell by 1,400, and `reconcile` passed once the one break was written off.
A row with the right amount and no reference was taken twice in either order.

**Cause.** The row became a break that lacked its ledger side, and nothing completed it: a failure has no record that is matched. A row without a reference goes to another shard than its failure.

**Fix.** A failure's row has a key of its own in the index of breaks. Booking the failure completes that break, which leaves the difference, or closes it. The gateway's balance then counts the row alone.

No shard can tell whether another has booked a failure without a reference. So unless its operation's row is a break beside it, the row is an `unknown_row`, which posts nothing until an operator gives its direction.

**Cost.** One more look-up for each failure. A failure's row without a reference needs an operator, as it did.

**Test.** `MatchingTest.andIsNotTakenAgainWithItsCallback` and `RowBreaksTest.eachPeriodGoesByItsOwnRows`.

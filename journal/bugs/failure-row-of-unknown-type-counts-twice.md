# failure-row-of-unknown-type-counts-twice

**Found by** a model's reading of the fix of [resolved-failure-row-is-taken-twice](resolved-failure-row-is-taken-twice.md).

**How it showed.** In simulation, a capture of 1,000 failed, and its row had the type `capture_undone`. It was resolved as money out, and the callback was booked too, in either order. Clearing read -500 for a gateway that held 500, and no break was open.

**Cause.** Any other late fact's record must match a row, so a second booking shows as `missing_at_gateway`. A failure's needs none.

**Fix.** An unknown row that is resolved as moving a failure's money, in its direction and under its id, is that failure. Whichever of the two comes second closes the break as `matched`, and takes back its entries.
It isn't closed before an operator gives the direction: it may as well be the operation's own row, with a garbled type.

A row with another id or amount can't be told from a fee or a dispute, and counts as the operator says.

**Cost.** One look-up for each failure, and a record for each unknown row that is resolved as money moved.

**Test.** `BareFailureRowTest.norIsARowOfAnotherType`. `MatchingTest.anUnknownRowIsOnlyTheFailureOfItsOwnGatewayAndDirection` guards the rows that must stand.

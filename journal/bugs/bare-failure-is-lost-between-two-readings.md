# bare-failure-is-lost-between-two-readings

**Found by** a model's reading of the fix of [resolved-failure-row-is-taken-twice](resolved-failure-row-is-taken-twice.md), which caused it.

**How it showed.** In simulation, a payout's failure had a row without a reference, and only the first read of its id showed one. The feed's reader died half a second later. The failure was neither booked nor a break.

**Cause.** The first reading of the page gave the row to the seller's shard, which hadn't taken it yet. The second gave it to the shard of its id, which had passed it by then. In the other order, both took it.

**Fix.** The shard of its id gets the row in every reading. If it has a reference, that shard hands the failure to its owner, as a callback would, and keeps the row until that is saved. If it has none, it is an `unknown_row`, which closes once the owner has booked the failure.

**Cost.** One more command for each such row, and for a failure's row that both sides of a split get.

**Test.** `BareFailureRowTest.isNotLostBetweenTwoReadingsOfItsPage`.

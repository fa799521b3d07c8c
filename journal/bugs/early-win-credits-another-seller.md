# A win that overtook its chargeback credited another seller

**Found by** a model-run test on real processes, whose record of requests was checked against the promises. **Fixed.**

**How it showed.** With one capture, a dispute of 4,000 had been moved to one seller. A second, of 1,000, was opened and won, and those two callbacks changed places. Two sellers' balances stayed wrong by 714, and `reconcile` passed.

**Cause.** A win names no dispute, so it passed for a part of the open one. We had thought that nothing tells the two apart. The feed's order does.

**Fix.** While a dispute is open, the callback of a win of another amount books nothing. The feed's row books it, after its chargeback. Wins beside an allocation already went that way.

**Cost.** A partial win is booked once the feed has it.

**Left.** Until a restore is finished, such a callback is still booked at once.

**Test.** `OneCaptureTest.aWinOfNoOpenDisputesAmountIsLeftToTheFeed`.

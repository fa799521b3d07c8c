# declined-lost-payout-is-reserved

**Found by** a model-run test of restores on real processes, which saw it once and kept no script. **Fixed,** for the one way that we could repeat.

**How it showed.** After a restore, a run's lost payout was booked though the gateway had declined it. Its reservation took the seller's balance below zero until it failed. No money moved.

**Cause.** A run that is made again finds its key used for another amount, and [gives way](remade-run-miscounts-its-payouts.md) to that payout whatever its status. In the simulation, a declined payout of 1,000 was reserved on a balance of 400.

**Fix.** If the first payout was declined, the new one fails in its place, and the next run pays the seller.

**What we ruled out,** by reading. The search for lost runs, the provider's list and the search for later parts each skip a declined payout. One that is still pending is reserved whatever the balance, and rightly, since the bank may yet pay it.
The balance is then below zero if the sale that it rests on was never sent again. We can't tell which of the two the first test met.

**Test.** `RepeatedRunTest.aDeclinedPayoutOfItsFirstMakingIsNotReservedBeyondTheBalance`.

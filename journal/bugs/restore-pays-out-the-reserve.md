# A restore let a seller be paid their reserve

**Found by** a model-run test on real processes. **Fixed** from level `V0_8`.

**How it showed.** Ten sales and a payout of what was payable were lost, and sent again. A reserve of 1,000 came back as 100, and the next run paid out the rest.
In the other order, a reserve that had been released and paid was filled again, and left its seller in debt.

**Cause.** The lost payout was booked before the lost sales, and a sale holds no more than the balance then has. The ledger didn't know that it was being restored.

**Fix.** It now knows. A share that the balance lacks because of lost payouts waits, and is taken from the next credit. A lost payout that finds too little takes back what the restore has held.
[Where the order does matter](../recovered-reserves.md), the seller's payouts are held.

**Cost.** None outside a restore. During one, a sale of a seller with a reserve writes up to three more small records.

**Tests.** `RestoredBooksTest`, `LostControlsTest.aReserveThatWasPaidOutIsNotPaidAgain`, which had expected that debt, and the suite `lost-books`.

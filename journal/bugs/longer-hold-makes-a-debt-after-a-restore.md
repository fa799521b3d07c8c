# A longer period for a reserve made a debt after a restore, with no hold

**Found by** a model-run test of [the reserves' recovery](../recovered-reserves.md), on real processes. No release had that code. **Fixed.**

**How it showed.** A reserve fell due and was paid out, and finance then lengthened `hold_s`. The restore repeats that change first, so the share stayed in the reserve, and the lost payout made a debt of 1,000. In a second case the backup had a debt, and a returned payout repaid it in the place of a lost sale, which then held a share that it never had.

**Causes.** Only a new rate put a reserve in doubt. And a credit that was no sale's wasn't counted among the work that comes back in another order.

**Fix.** A longer period before the resume holds the seller. Adjustments, returns and failures of payouts are noted before they are posted, so a seller whose debt either could have repaid is held too. The balances themselves can't be made exact, since no record says when a share was released.

**Tests.** `RestoredBooksTest.aSellerIsHeldIfTheirReserveMayHaveBeenReleasedByAShorterPeriod` and `aSellerIsHeldIfASaleMayHaveRepaidTheirDebt`.

# A lost repayment or write-off couldn't be repeated

**Found by** a model-run test on real processes. **Fixed** from level `V0_8`.

**How it showed.** It got 409 at every step of the restore, so the seller paid the debt twice. A lost change of a destination got `payout_open` in the same way, if the backup had a payout open.

**Cause.** Both rules looked at the state at the moment of the request. The lost work doesn't come back in an order that has that state.

**Fix.** Until the resume, the ledger takes finance's word for both, as it does for an adjustment of tax. No new work is done in that time.

**Tests.** `RestoredBooksTest.aLostRepaymentCanBeRepeated`, the test after it, and the suite `lost-books`.

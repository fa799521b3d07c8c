# A longer period after the resume turned a paid reserve into a debt

**Found by** a model-run test of [an earlier fix](longer-hold-makes-a-debt-after-a-restore.md), on real processes. No release had that code. **Fixed.**

**How it showed.** Finance raised `hold_s` between the resume and the opening of payouts. A share that the lost cluster had paid out stayed in the reserve, and the seller was in debt with no hold.

**Cause.** Releases had been made to wait until the payouts open, but a longer period held the seller only until the resume.

**Fix.** Both end at the same step.

**Test.** `RestoredBooksTest.aSellerIsHeldIfTheirReserveMayHaveBeenReleasedByAShorterPeriod`.

# A reserve was released ahead of the lost refund that had drawn it

**Found by** a model-run test of [the reserves' recovery](../recovered-reserves.md), on real processes. No release had that code. **Fixed.**

**How it showed.** A share of the backup fell due after a lost refund had drawn it. The restore released it at the resume, and the refund from the provider's list then drew on a newer share. The reserve had 100 where it had had 1,000.

**Cause.** Releases waited only for the resume, and what the backup's reserve could cover didn't fall with them.

**Fix.** Releases wait until the payouts open, before which nobody could be paid anyway. A refund from a later list [holds its seller](second-list-draws-after-the-release.md).

**Test.** `RestoredBooksTest.aShareThatFellDueIsDrawnByALostRefundOrItsSellerIsHeld`.

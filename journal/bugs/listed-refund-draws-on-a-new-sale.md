# A lost refund drew on the reserve of a sale that came after the resume

**Found by** a model-run test of [an earlier fix](second-list-shrinks-the-reserve.md), on real processes. No release had that code. **Fixed.**

**How it showed.** A new sale, or the release of a leg's funds, came between the resume and the provider's list. The listed refund then drew on that share. The reserve had 200 for 1,000, and the seller wasn't held.

**Cause.** A credit after the resume was taken to come last, but a lost refund can still follow it.

**Fix.** Such credits and releases are noted until the finish. They hold a seller only if a lost refund follows.

**Cost.** Until the finish, one more record for each release of pending funds under a reserve.

**Test.** `RestoredBooksTest.aSellerIsHeldIfALostRefundDrawsOnANewSalesShare`.

# early-chargeback-frees-the-reserve

**Found by** a model-run test on real processes. **Fixed** from level `V0_8`.

**How it showed.** A chargeback of 4,000 came ahead of its deferred sale, and 3,600 of a reserve of 5,000 became payable.

**Cause.** The chargeback drew on the reserve. The sale then covered it, and that was taken for fresh proceeds.

**Fix.** The difference that an entry makes to [the story of its leg](../reserve-stories.md) is posted, which also has the cost. The sale puts the pending funds ahead of the chargeback, so the draw goes back.

**Test.** `ReserveOrdersTest.aChargebackAheadOfItsSaleTakesThePendingFundsFirst`.

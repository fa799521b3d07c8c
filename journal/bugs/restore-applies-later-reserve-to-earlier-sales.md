# A restore applied later reserve settings to earlier sales, in silence

**Found by** a model-run test on real processes. **Fixed** from level `V0_8`, by a hold. The reserve itself can still differ.

**How it showed.** A seller's share of 50% was set to 0 after a sale of 10,000, and both were lost. The reserve of 5,000 came back as 0, and the next run paid it.

**Cause.** The manual repeats all settings before any sale, and no record dates a sale: an adapter's operation has no time.

**Fix.** A seller who has both a new rate and a sale among the lost work [gets a payout hold](../recovered-reserves.md) that says so.

**Test.** `RestoredBooksTest.aSellerIsHeldIfASaleMayHaveHadAnotherRate`.

# A lost refund in a second list shrank a reserve, with no hold

**Found by** a model-run test of [the reserves' recovery](../recovered-reserves.md), on real processes. No release had that code. **Fixed.**

**How it showed.** A reserve of 1,000 came back as 200, and the next run paid out the difference. The seller's lost refund was named only by a second list for `open-payouts`.

**Cause.** [The earlier fix](pending-refund-shrinks-the-reserve.md) guessed from the restore's stage whether a debit was a lost one. The first list ends that stage, but lists are taken until the finish.

**Fix.** The entry that reserves a lost refund says so. To doubt every debit until the finish would have been simpler, but the finish can be weeks away, and each new refund could then hold its seller.

**Cost.** A few bytes in those entries.

**Test.** `RestoredBooksTest.onceThePayoutsAreOpenOnlyALostRefundHoldsItsSeller`.

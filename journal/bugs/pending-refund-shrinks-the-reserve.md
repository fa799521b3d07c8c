# A lost refund that only the provider listed shrank a reserve, with no hold

**Found by** a model-run test of [the reserves' recovery](../recovered-reserves.md), on real processes. No release had it. **Fixed.**

**How it showed.** A reserve of 1,000 came back as 200, and the next run paid out the difference. The seller's lost refund was pending, and was booked only from the provider's list.

**Cause.** That list comes after the resume, and every debit from then on passed for new work.

**Fix.** Debits put a reserve in doubt until the payouts open. A new refund in that time can thus cause a needless hold.

**Test.** `RestoredBooksTest.soIsOneWhoseLostRefundOnlyTheProvidersListNames`.

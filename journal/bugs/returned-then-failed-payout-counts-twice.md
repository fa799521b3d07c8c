# returned-then-failed-payout-counts-twice

**Found by** a model-run test of the late-fact fixes. The fix of [failed-outside-refund-never-reconciles](failed-outside-refund-never-reconciles.md) caused it.

**How it showed.** 400 of a payout of 1,000 came back, and the payout then failed. The ledger was right, but the gateway's balance was 400 too high, and a true file had a false `wrong_amount`.

**Cause.** The 400 too much are a break of the failure's type. The balance and the file's check took it for a failure's row, and counted it beside the whole failure.

**Fix.** Such a break has a seller and no reference, which no row's has. Both leave it out.

**Cost.** None.

**Test.** `MatchingTest.aPayoutThatFailsAfterAReturnCountsOnceInTheGatewaysBalance` and `FileCheckTest.aPayoutsExcessIsPartOfItsFailure`.

# retried-order-passes-for-proof-of-a-switch

**Found by** a model-run test of [the fix for a missed switch](store-that-missed-the-switch-looks-complete.md). **Fixed.**

**How it showed.** A stored order was captured at its second authorization, after `archive trail`. Answers went on, and a take-over later went live without a confirmed payout hold.

**Cause.** The live checkout could no longer capture early, so its capture passed for one that the store can't explain. But the stored one was still at its first attempt, and could.

**Fix.** Of the orders that the store may have, only a manual one's capture counts.

**Test.** `MissedSwitchTest.theCaptureOfAStoredOrderThatWasRetriedShowsNothing`.

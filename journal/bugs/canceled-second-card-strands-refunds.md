# At Stripe, a canceled order with a second card left later refunds open

**Found by** a model-run test on real processes. **Fixed.**

**How it showed.** An order's second card was authorized, and the shop canceled it. A refund of another order then met an outage of 15 s, and was never sent.

**Cause.** As with [an abandoned challenge](abandoned-challenge-strands-refunds.md), the proof that a search is current waited for a void that the search can't show.

**Fix.** Where a gateway promises no bounds, no void is such a witness.

**Test.** `QuietStripeTest.anAbandonedChallengeHoldsUpNoRefundThatIsInDoubt` shows the rule, by the other trigger.

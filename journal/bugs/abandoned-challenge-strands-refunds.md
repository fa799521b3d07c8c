# An abandoned challenge left a refund open for good (fixed)

A model-run test on real processes found it in 0.7.0, at the fake Stripe. A challenge timed out and was voided. A refund then met an
outage of 15 s, and was never sent again.

A refund in doubt is repeated only after a search that is known to be current. For that, the leader searches for the last operation
that it saw succeed. That was the void, which Stripe can't list, since the intent has no charge. The proof waited for it for ever.

Where the profile promises no bounds, a void is no longer such a witness, and [the search may omit it](../what-a-search-may-omit.md).
The watch for spare holds also waited for a declined authorization to show, and so searched for an hour. It now ends as usual, which has
no test of its own. Neither change costs anything.

`QuietStripeTest.anAbandonedChallengeHoldsUpNoRefundThatIsInDoubt` shows it.

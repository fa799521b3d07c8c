# pending-payout-pages-as-unknown

**Found by** a model-run test of the operator's tools.

**How it showed.** One poll of a pending payout got a 503. It counted as an unknown outcome until the gateway decided it, which can take days, so `OutcomeUnknownTooLong` never cleared.

**Cause.** An operation left that count only when it ended.

**Fix.** One that the gateway has shown as pending isn't counted.

**Cost.** None.

**Test.** `GatewayHealthTest.anOperationThatIsKnownToBePendingIsNoUnknownOutcome`.

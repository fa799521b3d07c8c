# leg-neither-cancel-nor-refund

**Found by** a model's reading of public bug reports on other products.

**How it showed.** While the gateway kept a leg's capture pending, its cancel got 409 and said to refund. The refund was saved as `failed`, for good, and the shopper stayed charged.

**Cause.** A refund of a leg that isn't sold yet is saved as failed. That is right while the leg can still be canceled, but not in between.

**Fix.** In between, the refund gets 503 and saves nothing, so a client's ordinary retries make it once the gateway has answered. Before the authorization it gets 409 and saves nothing: with 503 there too, the suite `legs` had clients who retried for as long as a challenge lasted. Saving it as pending would need a refund that waits on another saga, with nothing to reserve against.

**Cost.** A shop must keep such a refund open for as long as the capture is pending.

**Test.** `WaitingPaymentsTest.aRefundOfALegThatIsBeingCapturedSucceedsUnderItsId`.
The suites `pending` and `pending-splits` took that 409 for a fault, since such a refund had been saved as failed. Their client sends it again until it is final, and only for a leg whose capture it has sent.

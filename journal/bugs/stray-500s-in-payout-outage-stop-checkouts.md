# stray-500s-in-payout-outage-stop-checkouts

**Found by** a model-run test of the sagas.

**How it showed.** The payout service paid nobody: 90% of its answers were 503, and 10% its own 500. During a run, 348 of 600 checkouts were accepted.

**Cause.** An earlier fix let any answer to a sent call show that its service was up, so that the calls held back were freed. That also passed the refusals before it on to the node's rate limit.

**Fix.** An error still frees those calls, but only an operation makes the refusals count. [The wider fix](half-down-service-stops-checkouts.md) covers a service that makes a few. No cost is known.

**Test.** `StuckPaymentsTest.errorsAmongTheRefusalsOfPayoutsStopNoCheckout`.

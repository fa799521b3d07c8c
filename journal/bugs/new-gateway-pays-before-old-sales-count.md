# new-gateway-pays-before-old-sales-count

**Found by** a model-run test on real processes.

**How it showed.** A second after an empty gateway was added to a cluster with 200,000 entries, payouts were drawn on it.

**Cause.** The old entries took 10 s to count, and the partial sum passed for the whole.

**Fix.** [The first gateway has the rest of the ledger's total](payout-spends-money-of-pending-transfers.md), which needs no count. A cluster that was founded with several waits for it.

**Test.** `GatewayChoiceTest.aClusterThatAddsAGatewayKnowsItsFundsBeforeItHasReadItsHistory`.

# pending-voids-stop-all-deadlines

**Found by** a model-run test of the sagas.

**How it showed.** An adapter that can't cancel a challenge keeps its void pending. With 1,100 of those on one shard, no other challenge or hold there was read or ended.

**Cause.** One cap of 1,000 bounded the checkouts that were awake for a deadline. A checkout kept its place until it was final, which is up to the gateway.

**Fix.** `CheckoutExpiry` counts three things apart. Only reads that are still to be made hold waking up at 1,000. Holds that wait for their turn have 10,000 places, and checkouts whose void or last read the gateway keeps waiting have 50,000, which is half of the shard's cap on open checkouts.

**Cost.** More memory while voids are pending. The two larger caps still stop deadlines: see [expired-holds-delay-challenges](expired-holds-delay-challenges.md).

**Tests.** `StuckPaymentsTest.voidsThatDoNotEndStopNoDeadline`, `lastReadsThatFailStopNoDeadline` and `holdsThatWaitForTheirVoidsStopNoDeadline`.

# old-outside-rows-count-at-first-gateway

**Found by** reading the code, while fixing the rows of 0.4.

**How it showed.** A cluster had several gateways before 0.5. Fees and bank transfers that 0.3 booked count in the first gateway's account, and so do breaks of rows that have none of the cluster's references. A payout can then be drawn on a gateway that lacks the money. The sum of the accounts is right, and so is each feed's balance in `reconcile`.

**Cause.** Those releases didn't record which feed such a row came from.

**Fix.** [The mending of 0.4's rows](upgrade-forgets-gateways-bank-transfers.md) now also collects these, and reads the feeds until it has met each (`RowOrigins`). Going by each feed's balance instead is exact only while nothing is in flight.
A row stays at the first gateway if a retired one's feed is gone, or if an operator gave an unknown row another amount.

**Cost.** After such an upgrade, payouts that name no gateway get 503 until the feeds have been read that far.

**Test.** `GatewayFundsTest.aRowThatRelease03BookedCountsAtItsOwnGateway` and `soDoesTheBreakOfAnOutsideRow`.

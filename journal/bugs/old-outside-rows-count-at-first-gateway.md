# old-outside-rows-count-at-first-gateway

**Found by** reading the code, while fixing the rows of 0.4.

**How it showed.** A cluster had several gateways before 0.5. Fees and bank transfers that 0.3 booked count in the first gateway's account, and so do breaks of rows that have none of the cluster's references. A payout can then be drawn on a gateway that lacks the money. The sum of the accounts is right, and so is each feed's balance in `reconcile`.

**Cause.** Those releases didn't record which feed such a row came from.

**Still open.** [The mending of 0.4's rows](upgrade-forgets-gateways-bank-transfers.md) finds nothing for these. Two other ways were weighed, and not built.
The difference from each feed's own balance is exact only while nothing is in flight. Reading each feed again up to the upgrade would be exact, if the adapter still has those rows.

**Test.** `GatewayFundsTest.aRowThatRelease03BookedCountsAtItsOwnGateway` is expected to fail.

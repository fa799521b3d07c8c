# payout-spends-money-of-pending-transfers

**Found by** a model-run test on real processes.

**How it showed.** A payout overdrew a gateway whose money a pending refund had spoken for, or payouts that were pending when a second gateway was added.

**Cause.** A gateway's funds were a sum of their own, from which only payouts that named a gateway were deducted.

**Fix.** They are derived from the accounts. The first gateway has whatever clearing, less payouts in transit and refunds due, isn't known to be at another (`Claims`). A refund that 0.5 began counts at the first until it ends.

**Test.** `GatewayFundsTest.aPendingRefundKeepsItsMoney`, and the test after it.

# upgrade-forgets-gateways-bank-transfers

**Found by** a model-run test on real processes.

**How it showed.** After an upgrade from 0.4, gateways that held 20,000 and 0 had accounts of 10,000 each, and a payout overdrew the empty one.

**Cause.** The entries of 0.4's fees and transfers name no gateway, so they counted at the first.

**Fix.** The keys of their late facts do name it. The ledger's leader asks each checkout shard for their sums, and moves those between the gateways' accounts once (`FundsSorter`). No entry changes, and a cluster that 0.5.0 upgraded is mended too. Until then, those accounts and new payouts get 503. [Some older rows still count at the first](old-outside-rows-count-at-first-gateway.md).

**Test.** `GatewayFundsTest.feesAndTransfersFromBeforeTheUpgradeCountAtTheirOwnGateways`.

# frozen-node-sends-payouts-to-empty-gateway

**Found by** a model-run test on real processes.

**How it showed.** While a node was frozen, payouts were drawn on an empty gateway, and failed for good.

**Cause.** A ledger shard that didn't answer in 500 ms counted as having nothing, and one shard has all bank transfers.

**Fix.** Without every shard's answer there is no sum. A new payout then gets 503 after 2 s, and a run waits. A repeat is still answered, and so is a payout that names its gateway.

**Test.** `GatewayFundsTest.aShardThatIsSilentDoesNotCountAsEmpty`.

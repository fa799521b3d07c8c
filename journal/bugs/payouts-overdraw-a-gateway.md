# payouts-overdraw-a-gateway

**Found by** reasoning about the design of 0.5.

**How it showed.** Two ledger shards that paid at the same moment both counted on a gateway's last money.

**Cause.** Neither's reading had the other's payout yet.

**Fix.** Each takes [a place in the home shard's queue](../payout-gateway.md#shards-that-pay-at-once) before it reads. That costs one more read, and a wait while money is short.

**Test.** `GatewayFundsTest.payoutsThatStartTogetherOverdrawNoGateway`.

# payouts-overdraw-a-gateway

**Found by** reasoning about the design of 0.5.

**How it showed.** Two ledger shards that paid at the same moment both counted on a gateway's last money.

**Cause.** Neither's reading had the other's payout yet.

**Fix.** Each takes [a place in the home shard's queue](../payout-gateway.md#shards-that-pay-at-once) before it reads. That costs one more read, and a wait while money is short.

**Still open,** with no test. The queue is in its leader's memory, so a hand-over or a cut of 1.5 s can lose a payout's place. That is reasoned, not seen.
A payout can also wait 2 s in the queue and 2 s for the other shards. In one model-run record on busy CPUs, three with `wait=1` took 2.5 to 3 s.

**Test.** `GatewayFundsTest.payoutsThatStartTogetherOverdrawNoGateway`.

# payouts-overdraw-a-gateway

**Found by** reasoning about the design of 0.5.

**How it showed.** Two ledger shards that paid at the same moment both counted on a gateway's last money.

**Cause.** Neither's reading had the other's payout yet.

**Fix.** Each takes [a place in the home shard's queue](../payout-gateway.md#shards-that-pay-at-once) before it reads. That costs one more read, and a wait while money is short.

The queue is in its leader's memory. So a new leader lets nobody through for a second, and puts the places that are renewed meanwhile first. A payout whose place has lapsed while it read the funds gets 503.
Ten runs that killed the home leader amid payouts overdrew nothing even before that, so only the queue's own test shows it.

**What is left,** reasoned and not seen: a payout's write can be held up for over a second after that check, while its node is also cut off from the home shard.
A payout can also wait 2 s in the queue and 2 s for the other shards. In one model-run record on busy CPUs, three with `wait=1` took 2.5 to 3 s.

**Test.** `GatewayFundsTest.payoutsThatStartTogetherOverdrawNoGateway`, and `PayoutQueueTest`.

# payouts-overdraw-a-gateway

**Found by** reasoning about the design of 0.5.

**How it showed.** Two ledger shards that paid at the same moment both counted on a gateway's last money.

**Cause.** Neither's reading had the other's payout yet.

**Fix.** Three rules together make each payout see every earlier one (`FundsTicket`, `FundsDesk`):

1. It takes [a place in the home shard's queue](../payout-gateway.md#shards-that-pay-at-once) before it reads. A place lasts 1.5 s, and a new home leader lets nobody through for that long.
2. The paying shard's leader admits it only while that place lasts. The write carries its deadline on that leader's own steady clock, so no time of day matters. Each step of a run has a place too, also one that only starts later parts.
3. A shard tells its funds only once all that it had admitted is applied.

**What failed.** The first fix had only the queue. The payout's node renewed its place and checked it before writing. A write that was held up after that check, while the node was cut off, still overdrew.
We had also assumed that a read waits for what was proposed before it. Rounds overlap, so it needn't. Two simulated stories with slow disks didn't turn that into an overdraft, so rule 3 has only a unit test.

**Cost.** Two more reads for a payout that names no gateway, and a wait for the other shards' commits. It can wait 2 s in the queue and 2 s for the shards. It gets 503 if its reading and its write take over 1.35 s, or its shard changes leader meanwhile.

**Test.** In `GatewayFundsTest`, `payoutsThatStartTogetherOverdrawNoGateway` and `norDoesOneWhoseWriteIsHeldUpWhileItsNodeIsCutOff`. `PayoutQueueTest` and `FundsDeskTest`.

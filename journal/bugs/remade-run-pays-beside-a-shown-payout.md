# A run that was made again paid beside the lost run's payout

**Found by** a model-run test of [the fix for a remade run's old keys](remade-payment-sticks-on-stored-500.md), on real processes. No release had it for payouts. **Fixed.**

**How it showed.** A run's payout of 1,000 stored an error, the cluster was lost, and the provider completed the payout later. The run was made again for 2,000. The old key's closing showed the first payout, but the node took a new key while the search still lagged. The seller had sold for 2,000, and got 3,000.

**Cause.** An operation with other terms proves that no copy of this call ran, so the key passed for dead. Only a capture was declined instead. For any other kind, the next key's search had to find the operation again.

**Fix.** A refund or payout is declined too, as it is when a search shows that operation. This costs nothing.

**Test.** `CallSafetyTest.aLostKeyWhoseClosingShowsAnOperationIsFollowedByNoOther`.

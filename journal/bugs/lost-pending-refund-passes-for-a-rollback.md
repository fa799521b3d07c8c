# lost-pending-refund-passes-for-a-rollback

**Found by** a model's reading of [the comparison after a restart](all-old-disks-deny-sales.md), and then shown in the simulation. **Fixed.**

**How it showed.** A restore lost a sale and its pending refund. The provider's list named the refund, but without its sale it couldn't be booked. Its row came after the finish, while all nodes were down.
Their next start took it for a rollback, and stopped the shard and all payouts.

**Cause.** The shard had never meant that call, which is the proof of a loss. It was a loss, but one that the restore had already met.

**Fix.** The row of a refund proves nothing if the shard lacks its checkout and has a break for its capture. It becomes a break too.

**The rest, in release 0.8.** A pending refund or payout that the list left out, or a lost order's capture that is still pending at the finish, could settle in the same way.
The disks and the feed are then the same as if the restored cluster had made it and gone back to snapshots. What tells them apart is when the operation was asked for.
So a cluster that has an era reads the operation of each such row. One from before the era began is the lost cluster's, and becomes a break. A refund's terms already have that time, and any other operation may state it as `created_at`.

We didn't put the era into each call's metadata. A restored cluster repeats calls under their old keys, and a gateway refuses a key with another body. Even for new payouts alone, a run that is made again would lose the key that keeps it from paying twice.

**What is left.** At an adapter that states no `created_at`, a payout or capture still stops the shard for an operator, with no wrong answer. At Stripe only refunds are ever pending. If the gateway's clock is behind, an operation of the era's first moments proves no rollback.

**Cost.** After a restore that lost history, a real rollback is believed only after one read of the gateway, however many rows show it.

**Test.** `LostPendingRefundTest`.

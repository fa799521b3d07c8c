# lost-pending-refund-passes-for-a-rollback

**Found by** a model's reading of [the comparison after a restart](all-old-disks-deny-sales.md), and then shown in the simulation. **Fixed** for an operator who follows the restore's steps.

**How it showed.** A restore lost a sale and its pending refund. The provider's list named the refund, but without its sale it couldn't be booked. Its row came after the finish, while all nodes were down.
Their next start took it for a rollback, and stopped the shard and all payouts.

**Cause.** The shard had never meant that call, which is the proof of a loss. It was a loss, but one that the restore had already met.

**Fix.** The row of a refund proves nothing if the shard lacks its checkout and has a break for its capture. It becomes a break too.

**What has no fix.** A pending refund or payout that the list left out, or a lost order's capture that is still pending at the finish, can settle in the same way.
The disks and the feed are then the same as if the restored cluster had made it and gone back to snapshots, since an operation has no time of creation. The shard stops for an operator, and gives no wrong answer.
Putting the era into each call's metadata would tell them apart. But a restored cluster repeats calls under their old keys, and a gateway refuses a key with another body.

**Test.** `LostPendingRefundTest`.

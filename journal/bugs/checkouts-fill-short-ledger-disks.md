# checkouts-fill-short-ledger-disks

**Found by** a model-run test of the fixes to the cluster.

**How it shows.** Three of five nodes were short of disk, with three replicas. 30% of new checkouts were still accepted, the disks filled, and about 315 of the last 400 stayed `authorized`. Nothing was lost.

**Cause.** `ShardAdmission.whyFull` asks only about the checkout shard's own replicas. Its entries go to every ledger shard, and nothing carries a ledger shard's shortage back.

**It is open,** and no fix has been tried. Every node knows by gossip which are short, so admission could ask the same of each ledger shard that an order posts to.

**Test.** `UnfitHostTest.noCheckoutIsAcceptedWhileTheLedgerNeedsAShortDisk` is expected to fail.

# checkouts-fill-short-ledger-disks

**Found by** a model-run test of the fixes to the cluster.

**How it showed.** Three of five nodes were short of disk, with three replicas. 30% of new checkouts were still accepted, the disks filled, and about 315 of the last 400 stayed `authorized`. Nothing was lost.

**Cause.** `ShardAdmission.whyFull` asked only about the checkout shard's own replicas. Its entries go to every ledger shard, and nothing carried a ledger shard's shortage back.

**Fix.** A leader whose shard can't commit without a short disk tells every member, twice a second. A checkout shard refuses new checkouts and refunds while that is so of any ledger shard.
The nodes' own gossip wasn't enough: it goes only to those that share a shard, and only a leader knows which replica is out.
At first each of the two reports only lapsed, after 3 s. So checkouts were refused for 6 s after room was made, which `FailingNodeIT` caught. The end of a shortage is now told too.

**Cost.** One short ledger shard refuses all new checkouts. One more message between nodes, from the level of 0.4 on.

**Test.** `UnfitHostTest.noCheckoutIsAcceptedWhileTheLedgerNeedsAShortDisk`, and `checkoutsAreAcceptedAsSoonAsThereIsRoomAgain`.
